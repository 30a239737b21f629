# `inspect-drops-read-snapshot`: a look at a joining folder threw its snapshot away

**Found by** a tester of storage, at `5d4a5efb`.

**How it showed.** `join --snapshot` had read its file and was stopped. After `db inspect`, the next join fetched all 51,000 pairs, and not 12.

**Cause.** Every command loaded genesis into a folder with no state, unless a join had noted some progress. Reading a snapshot noted none.

**Fix.** It notes that it has been read, so a start refuses the folder. [A look](verify-passes-damaged-folder.md) never loads genesis.

**Cost.** None.

**Test.** `OpeningTest.aSnapshotThatHasBeenReadOutlastsALookAndAStart`. Beside it, `aNewFileSystemCountsAsEmpty` guards a smaller mend: a `data/chain` that held only `lost+found` was refused as somebody else's.
