# `stop-before-handover`: members that stop after the roll call count against the new set (open)

**Found by** the author of [the roll call](../../decisions/execution/roll-call.md).

**How it shows.** Members answer, and stop within the last 9 blocks of an epoch. The new set takes over with no quorum, though the old one may have had one. Finality waits until they return.

**Cause.** The handover goes by answers that are up to 54 seconds old.

**No rule can close the gap.** A member that stops just before the handover's block leaves the same chain as one that stops just after it, when the old set has no say any more. Taking the set back then would let two sides of a split both finalize.
A shorter roll call only narrows it, and must still hold 600 answers, at 100 a block, and their way into a block.

**Test.** Its case in `runtime/test/open-bugs.test.ts` is expected to fail.
