# `manifest-cut-deletes-tables`: a cut manifest was noticed only after its tables had gone

**Found by** the author of [manifest-hole](manifest-hole.md), which left it open.

**How it showed.** A manifest that was cut exactly between two records looks whole. RocksDB opened it, and deleted the tables that the lost records named. Our serial numbers then refused the database, or took it for an older one.

**Cause.** Nothing outside the manifest knew how long it was.

**Fix.** A file `LENGTH` beside it does (`ManifestNote`). It is brought up to date on opening and closing, and at any sync that finds the manifest longer. A shorter manifest is refused before RocksDB sees the folder, so putting a whole one back restores everything.

| Other option | Against it |
|---|---|
| Open read-only first, and check the serial numbers | It replays the logs twice, and misses a cut that forgets only bodies, or the newest tables |
| Never delete a table that the manifest does not name | A crash leaves such tables too, and the hole would still go unseen |

**Cost.** Each sync reads `CURRENT` and asks for one file's size. A folder of an earlier version has no note until its first start.

**Test.** `RocksDatabaseTest.aManifestThatIsCutBetweenRecordsIsRefusedAndCostsNoTable`. The older test of cuts now deletes the note, so that it still tests the serial numbers.
