# `clock-step-back-denies-final-block`: a slow clock made an old block look fresh

**Found by** a tester of the promises, at `a0af39e1`, on real nodes of both clients. Rank 1.

**How it showed.** A node's clock stepped back, and it fell behind. It gave null for a final block's number, and 1010 for a valid payment. A step of 3 s and one block of lag were enough for the second.

**Cause.** R3.1 and R3.3 measured F's age by the wall clock alone.

**Fix.** They go by the greatest of the wall clock's slot, the current slot, and F's slot plus the time since F moved. The first two are not enough, since after 3U with no finality consensus adopts the clock that was set back.

**What remains.** A node that has adopted a slow clock, and gets every block just as late, sees a healthy chain. Nothing that it can read tells it otherwise.

**Cost.** None.

**Test.** `LateRefusalTest.aClockThatIsSetBackDoesNotMakeAnOldBlockLookFresh`.
