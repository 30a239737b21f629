# `restarted-twins-seal`: twins that restart together in a stall can both seal (open)

**Found by** the simulator, in 1 of 700 runs with pairs: `bin/lab sim --pairs --seed 7010602 --replay 262`. It has not been staged on real processes, or with Ordo.

**How it shows.** One key ran on a pair and on a single node, which could hear each other. Both were restarted with many others, and were silent. At the start of the key's slot both sent a heartbeat, and within 130 ms one had wished a seal and the other had ordered one.

**Cause,** by reading the trace. A key that has not listened seals in a stall once 2T have passed since it last held a twin's heartbeat (S4). Silent twins beat once a slot, and each one's own heartbeat drops the other's, so that time can run out between two beats.

**Left to try.** Have `foreign_at` bar such a key for a slot and 2T, in both clients. Twins would then keep each other from sealing, and one heartbeat of an earlier run would cost a restarted key up to a slot.

**Test.** `SimulatorTest.twinsThatRestartTogetherInAStallDoNotBothSeal` is expected to fail. It replays that run, so a change that only moves the run's timing can make it pass.
