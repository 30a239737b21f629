# `false-alarm-in-stall`: a pair's node that returned in a stall was said to disagree

**Found by** a tester of the core, at `c66272a4`, in 4 of 6 runs on real processes. Rank 3.

**How it showed.** One node of a pair restarted as a stall began. All three processes then said that one client had a bug, until the stall ended, and `/health` advised choosing one.

**Cause.** A wish that is signed alone stays open, to show when the absent node keeps up again. That node rightly preferred a newer block to the prevote, and the signer counted the wait (G11), though it held nothing up.

**Fix.** A wish that was signed does not count.

**Another of the kind,** found by reading. Right clocks may be a second apart, and a node allows its partner half of that. With slots of about a second, the rest was long enough for an alarm. So a `time` that becomes `work` within T + 500 ms does not count.
We first excused every `time` for so long, and a test of a true alarm failed.
These two match [the five false alarms of the simulator](false-alarm-after-heal.md#other-false-alarms), which were not played again.

**Cost.** With short slots, a clock that is up to a second and T behind its partner's raises no alarm.

**Test.** In `PairSignerTest`: `aNodeThatReturnsInAStallMayPreferAnotherBlockThanWasSignedWithoutIt` and `twoRightClocksRaiseNoAlarmHoweverFarApart`.
The tester's script then raised no alarm in 4 of 4 restarts.
