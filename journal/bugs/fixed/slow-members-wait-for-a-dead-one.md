# `slow-members-wait-for-a-dead-one`: on the fast preset, no block came after a restart

**Found by** the simulator, in 2 of 8,000 runs, once keys waited longer to seal after a start.

**How it showed.** All restarted, and one member lost its log. The others resumed, finalized the blocks that they had, and never made another.

**Cause.** They had imported those blocks after the votes for them, so each took itself for slow, and said that it was not able (B8.1). The silent member said nothing, and so had turn 0 in every slot. Only turn 0 authors on that preset. And only new blocks could have shown the others to be quick.

**Fix.** Slow imports count only while the last block came within 2U.

**Cost.** A node that really is slow may author after such a pause.

**Test.** `WordsTest.orUntilNoBlockHasComeForTwoUnits`.
