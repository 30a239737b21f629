# `heir-seals-beside-living-holder`: an old folder inherited from a process that still ran

**Found by** a tester of [the mend of `old-folders-halt-the-chain`](../open/old-folders-halt-the-chain.md), before it was released.

**Cause.** A lock's file with no holder was taken to show that the process had ended. It does not if the mirror was replaced by a copy under that process, or if the process was taken back to a version that takes no lock. The replaced machine was then trusted, and could seal beside its standby in a split.

**Fix.** After each write, a process checks that its lock is still on the file in the mirror, and otherwise signs no more. And it notes each change of its claims there, so that an earlier version's claim shows, and nothing inherits (S10.1).
Taking the lock again would keep the process at work, but an heir may have signed and gone meanwhile.

**Cost.** One `stat` for each key and write, and a sync of the folder for each claim. A node whose mirror is moved while it runs must be restarted.

**Test.** `MirrorTest.aProcessWhoseMirrorIsReplacedByACopySignsNothingMore` and `norIfItHasSinceClaimedTheKeyUnderAVersionThatNotesNothing`.

**Afterwards.** A third way was left: the holder runs `a0af39e1`, and a backup of it is opened once by the later release. The key was slashed in 2 of 2 runs before the cure, which by reading does not close it. So S10.1 [was undone](../open/old-folders-halt-the-chain.md#that-fix-was-undone).
