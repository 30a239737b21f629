# `submissions-hang-after-a-pause`: a node that woke up held all submissions for 30 s

Found by the check of the promises (P22). It is of rank 2: nothing was lost, and no answer was wrong.

**How it showed.** A Kestrel was frozen for 15 s under load. Awake again, it answered reads and finalized blocks, but held 68 submissions for up to 30.1 s, and then accepted them all at once.

**Cause.** The journal of accepted transactions rests for twice as long as its last write took, to leave the disk to votes. By the figures, the freeze fell within a write.

**Fix.** It rests for a second at most.

**Cost.** On a disk whose syncs take over half a second, the journal may take more than a third of its time.

**Test.** `TransactionJournalTest.aPauseOfTheProcessDuringAWriteDelaysTheNextByASecondAtMost`.

## In Ordo

Its journal does not rest, and its shares of the thread rest for 200 ms at most. But reading showed a twin: a freeze within a job was charged in full to that job's peer or client, which then waited until every other busy one had had as long.
A job now counts for a second at most, so one that truly takes longer is charged too little. The test is "a pause of the process within a job costs its origin a second at most" in `ordo/test/peer.test.ts`.
A second reader looked, by reading alone, for a way to starve an origin with this, and found none: one whose jobs take over a second gains time, but the others still get a second after each.
