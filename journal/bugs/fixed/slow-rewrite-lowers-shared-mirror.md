# `slow-rewrite-lowers-shared-mirror`: a rewrite that hung wiped a standby's changes

**Found by** a tester of the fixes for shared mirrors, on real processes.

**How it showed.** A machine's sync of a shared mirror hung through a failover. When it ended, the standby's term was gone from the mirror, and its next restart cost it its trust.

**Cause.** A rewrite read the file, synced its replacement, and renamed that with no second look.

**Fix.** It looks again after the sync. If the file has changed, it appends its logs instead.

**Cost.** A rewrite reads the file twice more. A process that is frozen between that look and the rename can still undo another's changes, until that one's next write. That was [mended later](frozen-rewrite-undoes-mirror.md).

**Test.** `MirrorTest.aRewriteThatHangsUndoesNothingThatAStandbyWroteMeanwhile`.
