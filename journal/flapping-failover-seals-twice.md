# `flapping-failover-seals-twice`: switching back and forth can seal a slot twice (open)

**Found by** a tester of the fix of [`failback-seals-twice`](failback-seals-twice.md), which left it open. Rank 1; it breaks P9.

**How it shows.** After a failover the address went to the old process for 4 slots, to the standby for 6, and back for good. Each move reset the connections. Both sealed one slot, in 3 of 4 runs, with either client in either role.

**Cause.** The spec's. The old process waits 20 slots from its first return. Its second absence is under 16 slots, so it is not passed over again, though the standby has renewed its lease meanwhile.

**A fix is left to try.** A key that has once been passed over is passed over again after any absence: any Jump, or a move of F without its vote. It was found too late to change both clients and test them.

**Test.** `FailoverTest.itWaitsAgainAfterASecondShortAbsence` is expected to fail.
