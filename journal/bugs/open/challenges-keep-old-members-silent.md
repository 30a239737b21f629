# `challenges-keep-old-members-silent`: a caller prolongs a stall among members of 0.2.0 (open)

**Found by** a tester of upgrades, at 4ade88f4.

**How it showed.** 14 of 40 keys ran 0.2.0, and restarted. A caller with no key sent one old node a new Challenge in each slot. Finality took 62 to 75 slots in five runs, and over 90 in a sixth, against 5 to 7 with no caller.

**Cause.** Only read. The old member's value changes in every period, so upgraded members go on making rolls, and their heartbeats name those. A node of 0.2.0 cannot find a roll.

**A cure to try.** Make no roll while a recent head echoes an earlier value of each silent member.

A cure is in history, with [the rule of being heard](../../runs/testing-after-0.3.0.md#the-rule-of-being-heard).
