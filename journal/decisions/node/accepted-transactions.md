# Keeping a transaction that was accepted

*Partly superseded by [Accepted means kept](accepted-means-kept.md), which decides for how long.*

A node answered a client as soon as the transaction was in its pool, and sent it to peers up to 400 ms later, in a batch. A node that died in between lost it.
One that was cut off lost all that it had accepted since the cut. Either way the sender's later nonces then wait behind a gap.

## Options

| Option | Why not, or why |
|---|---|
| Answer once it has been handed to peers | Nothing acknowledges it, so a silent cut still loses it. A node with no peers could never answer |
| A journal that is written, but not synced | Survives a crash, but not a power cut |
| A journal that is synced before the answer | Chosen |

A sync on an RPC thread would hold a cheap disk's node to a few dozen transactions a second. So the reply waits without a thread, and all that arrives during one sync
shares the next. Votes are synced to the same disk, so the journal rests for twice as long as each sync took. Gossip does not wait for any of this, so the time to
finality is unchanged. The cost falls on a client that waits for each answer before it sends the next.

A machine that is lost for good within those 400 ms still takes the transaction with it.

## Accepting sooner after a restart

*Taken back: [it accepted payments against an old state](../../bugs/open/lost-chain-signs-and-accepts.md).*

We traced a restart of the only nodes that wallets use. The process listened 1.9 s after its start, and had the latest block 1.3 s later. It then refused transactions
for another 2.9 s, until a block that echoed its challenge was final (S9). That wait can be over a slot, and it always spans the start of one, whose block then goes out empty.

Freshness protects answers about the chain, and accepting a transaction is not one. So a node now accepts once its pool has moved to a block of this slot or the last.
Only a refusal still waits. In that trace, the block that would have been empty held 1,504 transactions.
