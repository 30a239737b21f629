# `dedot-dies-in-reorg`: a block was deleted just after a wallet was told of it

**Found by** the review that listed the bugs of `eb5758e0`.

**How it showed.** With a round trip of 400 ms, each payment that was told `inBlock` on a losing fork ended a dedot wallet's process, with "Header for … not found". The payments were finalized.

**Cause.** On hearing `inBlock`, a library asks for that block, its events and its program's version. Finality had deleted the fork by then. R3 allows that answer, but dedot does not catch it.

**Fix.** Before any watcher hears of an unfinalized block, `RecentBlocks` keeps those three things in memory, for the last 16 blocks that have not become final. Other reads of a deleted block still get 4003.

**Cost.** Up to 16 blocks and their events in memory, and one read of the events for each block.
A wallet can still get the error if the node takes 16 more unfinalized blocks before it asks, as after a long cut. So can one whose block is deleted in the moment between the pool's reading it and its events.

**Test.** `NetworkedNodesTest.aWalletCanStillAskAboutTheBlockThatHeldItsTransactionOnceFinalityHasDeletedIt`.

**A second reader** read the fix, and found nothing more. **A later tester** found [`late-watch-names-deleted-block`](../fixed/late-watch-names-deleted-block.md), which is mended.

**Still open: `dedot-dies-after-long-reorg`.** No bounded memory holds every block that has lost, and dedot throws at the error where nobody can catch it.
**So is `dedot-calls-hang-at-node-death`.** It stops its calls' timer when its connection closes, and a dead node can do nothing about that. Both are expected failures in `library-faults.test.ts`.
