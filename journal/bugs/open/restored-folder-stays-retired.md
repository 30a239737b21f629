# `restored-folder-stays-retired`: a restored folder keeps a key retired (open)

**Found by** a tester of the operator's tools, at `5d4a5efb`, on real processes.

**How it showed.** A key was switched away and back, and the data folder was then restored to a backup from in between. The key stayed silent, and `history trust` reported nothing wrong.

**Cause.** An old log takes up its mirror's retirement, but not the import that ended it.

**What was done.** Such a folder has the same bytes as one whose key has moved to a copy of it on the same mirror, and that one must never sign again. So the key stays retired.
`/health` names `history import`. Kestrel's `history trust` now fails, and names the way out: export the history and import that file.

**Cost.** None.

**Test.** `MirrorTest.aFolderFromWhileItsKeyWasAwayGetsItBackFromTheMirror` is expected to fail.
