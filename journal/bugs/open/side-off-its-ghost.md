# `side-off-its-ghost`: a side whose best fork lacks its ghost makes no blocks (open)

**Found by** a tester of signing, on real processes, in 3 of 3 runs. It was already in `c66272a4`. Only blocks stop, on a side that cannot finalize, and they come again with a quorum.

**Cause.** Short of a quorum, a backer's head must have g(r) (S4), which shows that the backer has read it. Fork choice ignores votes (B6), so no head may have it.

**What failed.** A key says `untrusted` if its ghost is fenced. So `827e1cbd` took [a commitment](../fixed/replaced-machines-back-each-other.md#in-the-very-round) that names g(r) to show as much as a head does, and the expected failure passed.
But a commitment comes from the log. A key that had precommitted its own standby's claim, and then lost its chain, named that block without having read it. Its side sealed seven blocks, which a standby could have sealed too. `CommitmentsTest.norDoesOneThatHasSinceLostThatBlock` now guards against that.

**Why it is left.** Counting only admitted keys would not do, since a pair's node commits to what its partner has precommitted. A safe cure needs a heartbeat to say that it has read the block, and a pair's check of drafts to count that (G13.1).
It would still not cover a backer that has only passed, or a fork that lacks E(r-1).

**Test.** `CommitmentsTest.aSideGoesOnSealingThoughItsBestForkLacksTheGhost` is expected to fail.
