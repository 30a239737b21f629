# `restarted-twins-seal`: twins that restarted together in a stall both sealed

**Found by** the simulator, in 1 of 700 runs with pairs: `bin/lab sim --pairs --seed 7010602 --replay 262`, at `dbd4bca1`. It was not staged on real processes.

**How it showed.** One key ran on a pair and on a single node, which could hear each other. Both were restarted with many others, and were silent. At the start of the key's slot both sent a heartbeat, and within 130 ms one had wished a seal and the other had ordered one.

**Cause.** The spec's. A key that has not listened seals in a stall once 2T have passed since it last held a twin's heartbeat (S4). Several change blocks had piled up, and within one slot the key left the set and joined it again.
The twin's heartbeats from before then no longer counted, and each had already beaten in that slot. So the 2T ran out before either was heard again.

**Fix.** If the key has joined or left the set since it last held a twin's heartbeat, it waits for a slot and 2T (S4). By then the twin has beaten again.
We did not lengthen the wait for every key, since an earlier run's heartbeat would then slow each restart of all.

**Cost.** Up to a slot, for a key that joins the set just after a restart.

**Tests.** `TwinsTest.norWhenTheKeyLeavesTheSetAndJoinsItAgain` fails without the fix. So do vectors in `restarts.jsonl`. The test that replayed the run has given way to these.

**A later tester** read Ordo's half against S4, and saw its vectors fail when the comparison with `joined` was made strict. That tester did not stage it on real processes.

**A later tester** read the rule and Kestrel's code, and staged nothing on real nodes. The replayed run now holds even with the fix taken out, so it no longer shows this bug.
