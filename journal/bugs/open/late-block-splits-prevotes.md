# `late-block-splits-prevotes`: a member can slow its own slots (open)

**Found** while [attacking a deep network](../../decisions/testing/four-hops.md), and by the simulator.

**How it shows.** A member releases its block just as the first backup's window opens. Some nodes prevote it, and the rest the backup's. If the member itself is silent, nobody can tell that no quorum will form, so the round waits out its timer of 4T.
An author that seals many blocks can split the next round too, as it did [once in about 400,000 simulated runs](../../runs/known-faults.md).

**Why it was left.** Whatever the moment at which a node stops waiting for the first author, that author can aim at it. A longer wait moves the moment, and delays every slot whose author is down.
Precommitting sooner in a split round changes F9 in both clients, and [needs its own proof](split-rounds-on-short-slots.md). The harm is about 4 s, and only in the member's own slots.

**Expected failure.** `VoterTest.aBlockThatComesJustAfterItsBackupsCostsNoTimer`.
