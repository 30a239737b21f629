# `verify-passes-damaged-folder`: `db verify` passed a folder on which no node could run

**Found by** a tester of storage, at `5d4a5efb`.

**How it showed.** With one flipped bit in the index of transactions, `db verify` exited with 0. The node's searches failed, and from the first compaction on so did every start. An empty folder passed too.

**Cause.** The command read only what F leads to, and a compaction or a sweep reads everything. It also opened the folder as a node does: it loaded genesis into an empty one, and dropped the writes after damage in a log.

**Fix.** It first reads every table of both databases, and every live row of every file, against their checksums. Commands that only read use `Store.openToLook`, which loads nothing, prunes nothing, and refuses a log that is damaged anywhere but in a torn last write.

A look still mends the type of a log's record whose checksum fails, since RocksDB would [hang on it](damaged-log-hangs.md). That loses nothing.

**Cost.** `db verify` reads the whole folder, which for an archive is far more than before. After a power cut that left a hole among unsynced writes, a look is refused until the node has been started once.

**Tests.** `OpeningTest.verifyingFinds…` and `aLookAtAnEmptyFolderFailsAndLeavesItEmpty`; `RocksDatabaseTest.aLookDropsNoWriteOfADamagedLog`.
