# `indexer-exits-behind-balancer`: Subsquid exits behind an HTTP balancer (open)

**Found by** a tester of the mends to payments, at `0c0c1de4`, on real nodes. Rank 2.

**How it showed.** With two nodes 150 ms apart, 9 of 12 indexers exited, five of them at a 4002 for `chain_getBlock`. At `5d4a5efb` 4 of 12 did, and with one node none. Most polled faster than the default.

**Cause.** A node that lags lacks the block. Subsquid asks again after a null, but not after an error, so R3.3 made an old bug more frequent.

It has no fix and no test yet.
