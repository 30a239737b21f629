# `log-gap`: a power cut between two logs has the database refused (open)

**Found by** reading the fix of [manifest-hole](manifest-hole.md), and shown by putting the files together by hand. No real power cut has shown it. It is of rank 3: it gives no wrong answer, and the chain can be fetched again.

**How it shows.** The start says that the database "has lost some earlier writes", though only writes that were never synced are gone. An operator must move the chain folder aside.

**Cause.** RocksDB begins a new log a moment before it syncs the old one. A power cut then may keep the new log, and lose the old one's end. If that end falls between two records, RocksDB replays both logs, and leaves a hole.
The serial numbers find the hole, which used to go unseen. It would be better to drop the new log.

**Not mended.** RocksDB's `track_and_verify_wals` should do that. We did not try it: it is marked as experimental, and a false alarm would drop writes that were synced.
Dropping the new log ourselves has the same danger: an old log that was damaged later looks just the same, and the new one then holds synced writes. Refusing loses nothing.

**Cost.** None, since it is not mended.

**Test.** `RocksDatabaseTest.aPowerCutThatKeepsANewLogButNotTheEndOfTheOldOneCostsOnlyUnsyncedWrites` is expected to fail.
