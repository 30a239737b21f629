# `stale-list-hangs-new-node`: a moved folder's old list made others wait

**Found by** a tester of the fix of [`new-data-path-gives-out-nonce`](new-data-path-gives-out-nonce.md), which caused it.

**How it showed.** A folder was moved while a payment was open. Long after, new and emptied nodes waited for the keeper of that time.

**Cause.** Nothing ever deleted the list of the old path.

**Fix.** A node deletes a former list that was surely its own, once its new one is durable.

**Cost.** The list of a folder that was lost, and not moved, still stays, since it may be a neighbour's that is about to need it. The log of a node that waits by it names the file.

**Test.** `KeeperListTest.aMovedFolderLeavesNoListBehindButAStrangerDeletesNone`.

**Second fix.** A node that has recalled by a lost folder's list marks it as settled, once nothing that it keeps is open. Later nodes pass over it. The mark names the list's stamp, so it lapses if an owner on another machine writes the list again. Deleting the list would have raced with that write.
The first node after the loss must still wait, since it may be the lost one under a new path. If it restarts before it has made the mark, so must the next.
The test is `KeeperListTest.aLostFoldersListHoldsUpNoLaterNodeOnceAllThatItStoodForHasClosed`.
