# `liar-goes-first-after-a-start`: on the fast preset, a liar can empty slots for 7 U after a start (open)

**Found by** the simulator (`bin/lab sim --seed 1 --replay -7`), when the rule for heartbeats changed and that run took another course.

**How it shows.** The keys started silent, and some relays passed no words. A traitor made no block, and finality lagged by six slots of 400 ms.

**Cause.** B8 puts a key that has been silent behind the others for `RETURNING`, unless the node holds another's word for that slot. A liar that never said `silent` then has turn 0, and only turn 0 authors on this preset.

**Why it is left.** It ends by itself, and its cure is a change of B8 in both clients. One to try is to count the node's own able word though it holds no other.

**Expected failure.** `SimulatorTest.aLiarDelaysNothingJustAfterASilentStartOnTheFastPreset`. The simulator counts such a lag under this name, and goes on to check payments, and the lag after those 7 U.
