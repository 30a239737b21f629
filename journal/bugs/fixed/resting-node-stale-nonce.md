# `resting-node-stale-nonce`: a resting node's first nonce ignored the network's pools

**Found by** reading [the routes](../../decisions/speed/routes.md).

**How it showed.** In a test of whole nodes, a validator had pooled nonce 0, and a resting full node gave 0 as the next.

**Cause.** A resting node takes no gossip. The question woke it, but was answered first.

**Fix.** The answer waits until the node has relayed for T.

**What no node can cure.** Two nodes that are cut off from each other, or are asked at one moment, see the same as if the other had accepted nothing. So only a node's own payments are promised.

**Cost.** The first nonce from a resting node takes T longer: 1 s on the full preset.

**Test.** `LostDiskNonceTest.aRestingNodesFirstNonceCountsWhatOthersHavePooled`.
