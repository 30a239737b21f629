# `slow-members-wait-for-a-dead-one`: on the fast preset, no block comes after a restart

**Found by** the simulator, in 2 of 8,000 runs of a trial in which keys waited longer to seal after a start. Nothing in the cause needs that wait, but no run has shown it without.

**How it shows.** All restart, and one member has lost its log. The others resume, finalize the blocks that they have, and never make another.

**Cause.** They imported those blocks after the votes for them, so each takes itself for slow, and says that it is not able (B8.1). The silent member says nothing, and so has turn 0 in every slot. Only turn 0 authors on that preset, and only new blocks could show the others to be quick.

**Fix.** Slow imports are forgotten once no block has become valid for 2U ([the rule](../../../spec/policy/behind.md#the-measure)). It came with [the rule for a node that is behind](../../decisions/speed/a-node-that-is-behind.md), which would otherwise have kept such nodes from pooling too.

**Cost.** A member that really is slow says that it is able after a pause of 2U, and may lose that slot.

**Test.** `WordsTest.orUntilNoBlockHasComeForTwoUnits`, which was an expected failure. The two simulated runs were not played again, since the trial that showed them is gone.
