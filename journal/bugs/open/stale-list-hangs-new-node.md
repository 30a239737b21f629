# `stale-list-hangs-new-node`: a moved folder's old list made others wait

**Found by** a tester of the fix of [`new-data-path-gives-out-nonce`](../fixed/new-data-path-gives-out-nonce.md), which caused it.

**How it showed.** A folder was moved while a payment was open. Long after, new and emptied nodes waited for the keeper of that time.

**Cause.** Nothing ever deleted the list of the old path.

**Fix.** A node deletes a former list that was surely its own, once its new one is durable.

**Cost.** The list of a folder that was lost, and not moved, still stays, since it may be a neighbour's that is about to need it. The log of a node that waits by it names the file.

**Test.** `KeeperListTest.aMovedFolderLeavesNoListBehindButAStrangerDeletesNone`.

**That is still open.** A mark on such a list [was tried, and gave out a nonce](../fixed/keeper-settles-open-list.md). `KeeperListTest.aLostFoldersListHoldsUpNoNewNode` is expected to fail.
