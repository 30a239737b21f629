# `inspection-writes-before-lock`: a second node, or `db verify`, could write into RocksDB's log

**Found by** a review of `7cca5b06`, by reading.

**Cause.** `RocksFiles` resets a damaged type of record, on which RocksDB would spin. It ran before RocksDB took its lock, and for every purpose.
A record that a running node was half way through writing can look like that.

**Fix.** The node takes RocksDB's own `LOCK` first. Both are POSIX locks of one process, so they do not conflict. A command that only looks reports the damage, and leaves the byte.
RocksDB itself still moves a sound log into tables when such a command opens it.

**Tests.** `RocksDatabaseTest.aLookMendsNoRecord` and the test after it. That class also pins the format of the log: it damages real records, and fails if a new RocksDB lays them out otherwise.
