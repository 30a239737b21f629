# `ordo-abandoned-calls-fill-heap`: Ordo kept the requests of clients that had hung up

**Found by** a tester of limits, at `636c625f`.

**How it showed.** While its only peer was frozen, a client submitted with 8 MB in a second parameter, hung up, and did so again. An Ordo with a heap of 1 GB ran out of memory after about 134 calls, in 20 s.

**Cause.** A call that waits kept its whole request until the wait ended. Once its connection had closed, it counted in no budget.

**Fix.** Every wait of a call now belongs to its connection, and lets go of the call when that closes. The transaction itself stays kept. We also thought of charging the address until the wait ends, but memory that cannot be freed would then push other clients out.

**Test.** Ordo's `abandoned.test.ts`.

**Cost.** One more promise for each call that waits. Not measured.
