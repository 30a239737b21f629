# `table-squat`: funded addresses fill the table of accepted transactions (open)

**How it shows.** 340 addresses have 128 MiB accepted for one fee each, and a new wallet's put of 600 bytes gets error 1016. It is refused openly, and nothing is lost.

**Cause.** A node accepts transactions behind a sender's first, which may empty the account, and evicts nothing that it has accepted (R5.1).

**Not tried yet.** A reserve for each sender's first transaction, of any size; or taking no more behind it than the balance covers.

**Test.** `checks/bugs/cases/table-squat.ts` is expected to fail, for both clients.

## In Ordo

The reserve for large transactions has 32 MiB, as each of the others does. The test is "what may never pay takes the ordinary room, and leaves the reserves" in `ordo/test/accepted.test.ts`.
