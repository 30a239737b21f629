# `side-off-its-ghost`: a side whose best fork lacks its ghost makes no blocks (open)

**Found by** a tester of signing, on real processes, in 3 of 3 runs. It was already in `c66272a4`. Only blocks stop, on a side that cannot finalize, and they come again with a quorum.

**Cause.** Short of a quorum, a backer's head must have g(r) (S4), which shows that the backer has read it. Fork choice ignores votes (B6), so no head may have it.

**Why it is left.** It was found too late for a changed rule of sealing to be tested. A cure is left to try: a key now says `untrusted` if its ghost is fenced, so [a commitment](replaced-machines-back-each-other.md#in-the-very-round) that names g(r) shows as much as a head does.
That would not cover a backer that has only passed, or a fork that lacks E(r-1).

**Test.** `CommitmentsTest.aSideGoesOnSealingThoughItsBestForkLacksTheGhost` is expected to fail.
