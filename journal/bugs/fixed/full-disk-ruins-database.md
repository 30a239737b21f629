# `full-disk-ruins-database`: after one full disk the database never opened again

**Found by** a tester of storage, at `5d4a5efb`.

**How it showed.** An archive's disk filled, and the node stopped. With room again, every start said "SST file contains data beyond the point of corruption". So did `db verify` and `db export`.

**Cause.** RocksDB recovers from a full disk by itself if it sees some free space, as root does in ext4's reserve. It left the torn log, began a new one, and flushed each of our two tables apart. The small one fitted and the large one did not, so one table was past a log that the other still needed.

**Fix.** That recovery is off, and so are the retries after other errors. A failed write now leaves what a crash would. The node stopped at such a write already, so the recovery had never been of use.

We did not choose `atomic_flush`. It keeps the tables level, but still writes on a failing disk, and flushes the large table whenever the small one fills.

**Cost.** None. A database that is ruined already stays so.

**Test.** `RocksDatabaseTest.afterAFullDiskNothingIsWrittenUntilTheNextStart` links the next tables' names to `/dev/full`, so that writes fail while the disk has room. The lab's failing disk fails every write, which is why `bad-disk` had missed this.
