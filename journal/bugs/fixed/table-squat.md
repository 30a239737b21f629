# `table-squat`: funded addresses filled the table of accepted transactions

**Found by** the review that listed the bugs of `eb5758e0`.

**How it showed.** 340 addresses had 128 MiB accepted for one fee each, and a new wallet's put of 600 bytes got error 1016. It was refused openly, and nothing was lost.

**Cause.** A node accepts transactions behind a sender's first, which may empty the account, and evicts nothing that it has accepted. Its reserves were only for transactions of at most 512 bytes.

**Fix.** A fourth reserve, of 8 MiB, takes a larger transaction if it is its sender's next to run (R5.1). Some transaction of that nonce then runs within a few blocks, so nobody can hold the reserve without paying again and again.

**Cost.** 8 MiB more of memory and of records. While the ordinary room is full, a wallet sends its large transactions one at a time. Some 130 addresses that each pay a fee in every block can still keep that reserve full.

**Test.** `AcceptedRoomTest.aLargeTransactionUsesAReserveOnlyIfItIsNextToRun`, which took the place of a slow case on real nodes. `bin/attack table-squat` stages the squatters.

**A later tester** filled a real Ordo's ordinary room with 260 MB from 300 addresses, and new wallets' puts of 600 bytes were then accepted, 10 of 10. On four shared cores `bin/attack table-squat` reached only about 160 MB and met no refusal from Ordo, so there it does not test the reserve.

**A later tester** ran the full `bin/attack table-squat` against a real Kestrel, which accepted 130 MB from the squatters and withstood it.

## In Ordo

The reserve for large transactions has 32 MiB, as each of the others does. The test is "what may never pay takes the ordinary room, and leaves the reserves" in `ordo/test/accepted.test.ts`.
