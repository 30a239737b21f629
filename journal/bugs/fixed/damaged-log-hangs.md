# `damaged-log-hangs`: one flipped bit made the start spin for ever

**Found by** the review that listed the bugs of `eb5758e0`.

**How it showed.** With a bit flipped in the type of a record, in a log or a manifest, the node used a whole core, logged nothing and ignored SIGTERM.

**Cause.** Type 1 becomes 5, which marks a record of a recycled log, and `RocksDB.open` never returns from that. The handler of SIGTERM then waited for the start to end.

**Fix.** Before opening, `RocksFiles` walks the records, and sets any type that our settings never write back to 1. The checksum covers the type, so RocksDB then either reads the record, if that was all the damage, or treats it as any other damaged one.
A process that has not stopped 60 s after a signal now exits anyway ([memory-spike](memory-spike.md)).

**Cost.** The logs are read once more at each start.

**Tests.** `RocksDatabaseTest.aDamagedTypeDoesNotHangTheStart`, and `LifetimeTest`.

**A second reader** read the fix, found no fault in it, and staged no new attack on it.
