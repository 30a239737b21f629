# `stalled-database-silences-health`: in a stall of the database, a few receipts stop all RPC (open)

**Found by** a tester of storage, at 4ade88f4.

**How it showed.** On two cores, with writes held for 10 s, four calls of `tessera_receipt` delayed `system_health` and `tessera_status` by 9.6 s, in 2 runs of 2. Ordo's `system_health` also waited, while writes of accepted transactions were held.

**Cause.** `TransactionIndex.find` brings the index up to F, which writes. So each call parks one of two to eight workers.

**A cure to try.** Search unindexed blocks in memory, and answer about health on a thread that touches no disk.
