# `manifest-hole`: a damaged manifest left a hole in the chain

**Found by** the review that listed the bugs of `eb5758e0`.

**How it showed.** After one flipped bit in RocksDB's `MANIFEST`, the node started with no warning and the right F. It denied a finalized payment, gave null for its block, and `/health` was 200.

**Cause.** RocksDB takes a record that runs past the end of the manifest for a write that a crash cut short. It forgets the tables that the lost records name, deletes them, and replays the newest log on top. F is in that log.

**Fix.** Three checks, since the hole can be in either database, and in either of its two tables.

- Every write leaves a serial number among the records, and deletes that of the write before. A hole leaves one too many, and opening refuses the database. That takes one short scan, however long the chain, and covers every kind of record, the index of transactions included.
- Before RocksDB opens anything, `RocksFiles` looks for a manifest record whose checksum holds at another length than it states, and for tables without a `CURRENT` file. Those are refused while the tables still exist.
- Bodies and rows have no serial numbers, since one key that every write touches would make all their files overlap. A finalized block without its body is now a fault when it is read, as a missing row already was.

We did not count the finalized blocks at each start, as first proposed: that grows with an archive, and misses a hole that holds only index records.

**Cost.** Two more tiny records in each write, and one more reading of the logs at the start. A manifest that is cut exactly between records is noticed only after RocksDB has deleted the tables that it forgot.

**Tests.** `RocksDatabaseTest` cuts a manifest at every record, flips every length, and takes `CURRENT` away. `StoreTest.aFinalizedBlockWhoseBodyIsLostIsAFaultAndNotAnAbsence`.

**A second reader** read the fix for a sound database that it would refuse, and found none. One kind of power cut does [have a database refused](log-gap.md) that could have been recovered. On real nodes, `bin/promises power-cuts --minutes 2 --seed 5511` held.
