# `log-gap`: a power cut between two logs has the database refused (open)

**Found by** reading the fix of [manifest-hole](manifest-hole.md), and shown by putting the files together by hand. No real power cut has shown it. It is of rank 3: it gives no wrong answer, and the chain can be fetched again.

**How it shows.** The start says that the database "has lost some earlier writes", though only writes that were never synced are gone. An operator must move the chain folder aside.

**Cause.** RocksDB begins a new log a moment before it syncs the old one. A power cut then may keep the new log, and lose the old one's end. If that end falls between two records, RocksDB replays both logs, and leaves a hole.
The serial numbers find the hole, which used to go unseen. It would be better to drop the new log.

**Not mended.** We tried two of RocksDB's settings on a small database whose old log was cut between two records. In one case the new log held only an unsynced write, as after a power cut. In the other it held a synced one, as when the old log is damaged later.

| Settings | After a power cut | After later damage |
|---|---|---|
| Ours | A hole, which we refuse | A hole, which we refuse |
| `track_and_verify_wals` | Recovers | **Opens without the synced writes** |
| That and `track_and_verify_wals_in_manifest` | Recovers | Refuses, but **opens without the synced writes** if the manifest has lost its end too |

So each drops synced writes in a case that is now refused, and refusing loses nothing. The first setting also begins each log with a new kind of record, which `RocksFiles` does not know. Dropping the new log ourselves has the same danger.

**Cost.** None, since it is not mended.

**Test.** `RocksDatabaseTest.aPowerCutThatKeepsANewLogButNotTheEndOfTheOldOneCostsOnlyUnsyncedWrites` is expected to fail.
