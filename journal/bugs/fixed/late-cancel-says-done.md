# `late-cancel-says-done`: a veto that came too late succeeded

**Found by** a tester of the program, at `5d4a5efb`.

**How it showed.** An upgrade was for block 14. `council cancel` printed "Done, in block 15.", and the new program stayed.

**The cause.** `upgrade.cancel` never looked whether anything was scheduled. It succeeded, and emitted `Cancelled`. So it did when it overtook the `schedule` that it was meant to stop.

**The fix.** It fails with the new error `NotScheduled` if `Upgrade.At` is absent. A running chain gets that with [version 4](outbid-newcomer-locked-for-ever.md). Until then any command whose transaction emits `Cancelled` fails unless an upgrade was scheduled before it. At first only `council cancel` did, and a tester of that fix got "Done" from `validator submit` (`submitted-late-cancel-says-done`).

**What it cost.** A batch that holds a `cancel` only as a precaution now fails.

**Tests.** "a cancel fails before an upgrade is scheduled, and once it is in force", in `runtime/test/upgrade.test.ts`, and a vector in `stake.jsonl`. `SubmissionTest` has the command's.
