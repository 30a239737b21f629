# `log-gap`: a power cut between two logs has the database refused

**Found by** reading the fix of [manifest-hole](manifest-hole.md), and shown by putting the files together by hand. No real power cut has shown it. It is of rank 3: it gives no wrong answer, and the chain can be fetched again.

**How it shows.** The start says that the database "has lost some earlier writes", though only writes that were never synced are gone. An operator must move the chain folder aside.

**Cause.** RocksDB begins a new log a moment before it syncs the old one. A power cut then may keep the new log, and lose the old one's end. If that end falls between two records, RocksDB replays both logs, and leaves a hole.
The serial numbers find the hole, which used to go unseen. It would be better to drop the new log.

**At first not mended.** We tried two of RocksDB's settings on a small database whose old log was cut between two records. In one case the new log held only an unsynced write, as after a power cut. In the other it held a synced one, as when the old log is damaged later.

| Settings | After a power cut | After later damage |
|---|---|---|
| Ours | A hole, which we refuse | A hole, which we refuse |
| `track_and_verify_wals` | Recovers | **Opens without the synced writes** |
| That and `track_and_verify_wals_in_manifest` | Recovers | Refuses, but **opens without the synced writes** if the manifest has lost its end too |

So each drops synced writes in a case that is now refused, and refusing loses nothing. The first setting also begins each log with a new kind of record, which `RocksFiles` does not know. Dropping the new log ourselves has the same danger.

**Test.** `RocksDatabaseTest.aPowerCutThatKeepsANewLogButNotTheEndOfTheOldOneCostsOnlyUnsyncedWrites`.

## Mended after all

The reason for refusing those settings did not hold. We already drop synced writes after damage: one flipped bit in a log of 100 synced writes opened with 50, and a warning. `highest-finalized` is what guards F then, and [a divergence now has its own file](forgotten-divergence.md).

So both settings are on, the last row of the table. A sound database opens after a power cut. A synced log that was cut short later is still refused, unless its manifest has lost its end too.
`RocksFiles` needed no change, since it judges a record's type only when the checksum fails. RocksDB calls the first setting experimental, so the serial numbers stay. The cost is one small record at the start of each log, and one in the manifest when a log is closed. It was not measured.

We missed at first that the setting also refuses a database with no log at all, which a power cut in the first start can leave. A test that deletes the logs showed it.
Such a database has no gap, so it is opened once without tracking, which gives it a log.

The test is now an ordinary one, and also asserts that the synced write is there.
