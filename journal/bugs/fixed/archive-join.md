# `archive-join`: `join` wiped an archive, and the node advised it

**Found by** the review that listed the bugs of `eb5758e0`.

**How it showed.** An archive that was 22 blocks behind ran `kestrel join`. It exited 0, and the state of #5 was gone. `must_join` told an archive to do so, and any local fault, even a full disk, came with the advice to delete the chain.

**Cause.** A join drops every older state, and never looked at `storage.archive`.

**Fix.** `join` refuses an archive that has finalized anything, unless it is given `--discard-history`, and says how to keep the history. `must_join` names an archive peer first.
The advice after a fault, and that of `db verify`, is to move a damaged chain folder aside, and never to delete it.

**Cost.** One more flag, for an operator who does mean it.

**Tests.** `TroubleTest.aJoinDeletesAnArchiveOnlyIfToldTo`, and `MainTest` for the advice.

**A second reader** read the fix, found no fault in it, and staged no new attack on it.
