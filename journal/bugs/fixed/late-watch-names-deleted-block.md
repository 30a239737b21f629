# `late-watch-names-deleted-block`: a watch said `inBlock` of a block that its node had deleted

**Found by** a tester of clients, on real nodes, with splits of 14 s. It breaks P27, on Kestrel alone.

**How it showed.** As a split healed, a watch said `inBlock`, and `chain_getBlock` gave null for that block, in 57 of about 10,600 notices. `retracted` followed, and no payment was misreported.
But that null [ends a dedot wallet's process](../open/dedot-dies-in-reorg.md).

**Cause.** A watch's notices wait behind the answer to its submission, which can wait for seconds for a second copy (R5.3). They then came all at once, after finality had deleted the fork, and the winning chain had pushed it out of `RecentBlocks`.

**Fix.** If a block is retracted while its `inBlock` still waits, the client is sent neither.

**Cost.** Such a watch may say `ready` twice running. A wallet that has been told of a block, and is slow to ask for it, can still [get the error](../open/dedot-dies-in-reorg.md).

**Test.** `NetworkedNodesTest.aWatchWhoseAnswerWaitedDoesNotNameABlockThatLostMeanwhile` fails without the fix.

With the fix, the tester's case gave no null for any of 1,486 notices.

**A later tester** reran that case on real nodes, with and without batches, and also cut off one Kestrel at a time. None of 4,768 `inBlock` notices gave null, and each of Kestrel's 1,761 watches kept the order of R2. 39 of them repeated a `ready` or a `future`, which both checkers allow, by a reading of their code.
