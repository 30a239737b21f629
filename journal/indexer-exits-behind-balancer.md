# `indexer-exits-behind-balancer`: Subsquid exits behind an HTTP balancer

**Found by** a tester of the mends to payments, at `0c0c1de4`, on real nodes. Rank 2.

**How it showed.** With two nodes 150 ms apart, 9 of 12 indexers exited, five of them at a 4002 for `chain_getBlock`. At `5d4a5efb` 4 of 12 did, and with one node none. Most polled faster than the default.

**Cause.** A node that lags lacks the block. Subsquid asks again after a null, but not after an error, so R3.3 made an old bug more frequent.

**Fix.** A node waits up to 2 s for a block that it lacks, by hash, or by a number that the slots since its head could have reached. A batch pauses at that call, and repeats none before it.

**Not chosen.** Null again would deny final blocks. It also cures only a part, since Subsquid asserts that a finalized block is there.

**Cost.** A question about a block that never comes takes 2 s, as can a poll for the next number. Nodes that are further apart still end the indexer.

**Test.** `HttpTurnsTest.aBatchWaitsForABlockAndRepeatsNoOtherCall`, and `RpcMethodsTest.aQuestionAboutABlockThatMayBeOnItsWayWaits`.

**Still open.** With the fix, on Kestrel, no call got an error or a null. But 1 of 12 indexers still exited, at an assertion of Subsquid's own. A run that printed the stack did not show it again, so it is not traced, and has no test.
