# `late-block-splits-prevotes`: a member can slow its own slots

**Found** while [attacking a deep network](../../decisions/testing/four-hops.md), and by the simulator.

**How it showed.** A member releases its block just as the first backup's window opens. Some nodes prevote it, and the rest the backup's. If the member itself is silent, nobody can tell that no quorum will form, so the round waits out its timer of 4T.
An author that seals many blocks can split the next round too, as it did [once in about 400,000 simulated runs](../../runs/known-faults.md).

**Why no window mends it.** Whatever the moment at which a node stops waiting for the first author, that author can aim at it.

**The fix** is to end a split round soon: U/10 after a quorum has prevoted, while finality advances ([the decision](../../decisions/finality/words.md#split-prevotes)).
The slot is then final about 1 s late, and not 4. [Two split rounds running](../open/split-rounds-on-short-slots.md) still wait for a timer.

**Test.** `VoterTest.aBlockThatComesJustAfterItsBackupsCostsNoTimer`.
