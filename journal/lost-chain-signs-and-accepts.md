
## Accepting, in Kestrel

A node with an old chain accepted a payment whose nonce it had finalized, and said `inBlock`. R3 let a node accept before it was caught up, if its head was recent, and its own block on genesis passed for that.
Now every submission gets 4001 until the node is caught up. The pool follows the chain from behind, so it is also brought up to F before it judges a client's transaction.

That costs wallets a slot or two after a restart, and a node that restarts in a stall accepts nothing until the stall ends. It still offers what it had kept.
The tests are `NetworkedNodesTest.aRestartedNodeNeitherAcceptsNorRefusesUntilItIsCaughtUp` and `aPoolThatIsBehindFinalityCatchesUpBeforeItJudgesAClientsTransaction`.
