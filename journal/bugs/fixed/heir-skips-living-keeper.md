# `heir-skips-living-keeper`: an heir did not ask the node that it had succeeded

**Found by** a tester of the fix of [`moved-keeper-gives-nothing-back`](moved-keeper-gives-nothing-back.md), which caused it.

**How it showed.** The old node ran on, as the new one's keeper. The new one's data was restored, and it gave out a nonce that it had accepted.

**Cause.** R5.5 let a node skip a keeper whose heir it was. But an heir has only what that keeper had at the export.

**Fix.** The exception is deleted.

**Cost.** If that keeper is gone, an operator must delete the list.

**Test.** `LostDiskNonceTest.anHeirStillWaitsForTheOldNodeIfThatHasSinceBeenItsKeeper`.
