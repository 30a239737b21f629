# A node accepted more heavy transactions than their era had room for

**Found by** a tester, at `4ade88f4`, on both clients.

**How it showed.** Of 6,000 batches of 100 transfers, all were accepted and a third expired. A block held 65.

**Cause.** The door counted transactions. Its floor of 6,144 is three blocks of transfers, but 94 of these.

**Fix.** [Queues are counted in places](../../decisions/node/one-measure-at-the-door.md), by count, bytes or weight, whichever is most. The weight comes from the program's fee query.

**Tests.** In `WaitLimitTest`: `heavyTransactionsCountByTheirWeight`, `aLongBatchOfHeavyOnesIsWeighedAsItPasses` and `longTransactionsCountByTheirBytes`. `ReceiptsTest.thePoolLearnsWhatAPayoutWeighsFromTheProgram` asks the shipped program. In the first case, Kestrel then accepted 691 and Ordo 644, and none expired.

**Cost.** One more call of the program for each transaction that a pool is offered. Ordo measured 8 µs. Kestrel's was not timed.
