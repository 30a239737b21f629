# `indexer-exits-behind-balancer`: Subsquid exits behind an HTTP balancer

**Found by** a tester of the mends to payments, at `0c0c1de4`, on real nodes. Rank 2.

**How it showed.** With two nodes 150 ms apart, 9 of 12 indexers exited, five of them at a 4002 for `chain_getBlock`. At `5d4a5efb` 4 of 12 did, and with one node none. Most polled faster than the default.

**Cause.** A node that lags lacks the block. Subsquid asks again after a null, but not after an error, so R3.3 made an old bug more frequent.

**Fix.** A node waits up to 2 s for a block that it lacks, by hash, or by a number that the slots since its head could have reached. A batch pauses at that call, and repeats none before it.

**Not chosen.** Null again would deny final blocks. It also cures only a part, since Subsquid asserts that a finalized block is there.

**Cost.** A question about a block that never comes takes 2 s, as can a poll for the next number. Nodes that are further apart still end the indexer.

**Test.** `HttpTurnsTest.aBatchWaitsForABlockAndRepeatsNoOtherCall`, and `RpcMethodsTest.aQuestionAboutABlockThatMayBeOnItsWayWaits`.

## Still open

With the fix, on Kestrel, no call got an error or a null. But 1 of 12 indexers still exited, at an assertion of Subsquid's own. That run's stack was not kept, but only one assertion that we read fails on true answers.
With a store for hot blocks, Subsquid asks for the finalized block twice as it starts. If the second answer is lower, it takes the blocks between for ones that it was not asked to index, and fails at `nextRequestedBlock > chainFinalizedHeight`.

**No node can mend that.** The one that lags does not know what the other has said, and may not name a block as final before it is. Nor can it wait without end for a block that it lacks.
So a balancer must keep a client on one node, as [the guide](../../../docs/public-rpc.md) now says. An indexer that has exited so has stored nothing wrong, and can be started again.

Two cases of `checks/clients/library-faults.test.ts` are expected to fail: one at that assertion, and one at a 4002.
