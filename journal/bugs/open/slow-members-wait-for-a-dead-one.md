# `slow-members-wait-for-a-dead-one`: on the fast preset, no block comes after a restart (open)

**Found by** the simulator, in 2 of 8,000 runs of a trial in which keys waited longer to seal after a start. Nothing in the cause needs that wait, but no run has shown it without.

**How it shows.** All restart, and one member has lost its log. The others resume, finalize the blocks that they have, and never make another.

**Cause.** They imported those blocks after the votes for them, so each takes itself for slow, and says that it is not able (B8.1). The silent member says nothing, and so has turn 0 in every slot. Only turn 0 authors on that preset, and only new blocks could show the others to be quick.

**Why it is left.** Its cure, to count slow imports only while the last block came within 2U, is built with that of [`unheard-twins-resume`](unheard-twins-resume.md), and has not been through the simulator.

**Expected failure.** `WordsTest.orUntilNoBlockHasComeForTwoUnits`.

A cure is in history, with [the rule of being heard](../../runs/testing-after-0.3.0.md#the-rule-of-being-heard).
