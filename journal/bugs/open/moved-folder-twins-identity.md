# `moved-folder-twins-identity`: a new node took a moved one's identity

**Found by** a tester of the fix of [`emptied-pair-node-stays-out`](../fixed/emptied-pair-node-stays-out.md), which caused it.

**How it showed.** A data folder was moved, and a second node was made at the old path. Both had one identity.

**Cause.** The copy under the old path stayed.

**Fix.** At its start a node deletes every other copy of its identity.

**Cost.** If the second node starts first, it looks just like the first after a lost disk, and is still a twin. The warning then says what to do.

**Test.** `IdentityCopyTest.aNewFolderAtTheOldPathOfAMovedOneIsNotItsTwin`.

**Why that is left.** After a move and after a lost disk, the starting node has the same settings, the same empty path and the same mirror. The first needs a new identity, and the second its old one, so any rule fails one of them.
Telling them apart by `name` would help only if the operator had changed it, and would cost a renamed node its pins. `IdentityCopyTest.aNewNodeThatStartsFirstAtAMovedFoldersPathIsNotItsTwin` is expected to fail. It makes the same moves as `anIdentityOutlivesItsDataFolder`.
