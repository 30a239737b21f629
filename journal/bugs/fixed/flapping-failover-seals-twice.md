# `flapping-failover-seals-twice`: switching back and forth sealed a slot twice

**Found by** a tester of the fix of [`failback-seals-twice`](failback-seals-twice.md).

**How it showed.** After a failover the address went to the old process for 4 slots, to the standby for 6, and back for good. Both sealed one slot, in 3 of 4 runs, with either client in either role.

**Cause.** The spec's. A key that came back waited for 20 slots, wherever it spent them. If it was away again for under 16, the other process renewed its lease unnoticed.

**Fix.** A key now has to stay (S4.1). It **yields** until a block from 20 slots after its return is final, and any absence of three slots begins that again. The other process has then been away for a whole lease, and yields in its turn.
A standby yields from when it rejoins, or the old process could come and go within its 32 slots.

In a stall no block becomes final, so after the 20 slots a key that yields may seal if nobody else has for three, and others are with it. A chain whose authors all yield therefore goes on.

We did not make every key that has once been away wait after each missed round: a slow node would never author again. Nor does a short absence begin a wait, which would leave no author after a rolling cut.

**Cost.** The wait is a slot or two longer. If every author yields, there is a block only in every third slot or so, until one is final.

**What is left,** by reading. If every other author is silent too, in a stall, both processes can seal in the two slots for which the heartbeats last after a switch. A restart once ended the wait: see [`restart-forgets-to-yield`](restart-forgets-to-yield.md).

**Tests.** `FailoverTest.itWaitsAgainAfterASecondShortAbsence`, `GivingWayTest`, and the vectors that name S4.1.
`OutageStoriesTest` moves the address up to eight times on whole networks, with cuts, freezes, resets and stalls of lengths on both sides of each wait. Without the fix 8 of its 120 tellings sign twice. With it none of 2,000 did.

**A later tester** ran five failovers on real nodes with changes of set, and switched the links six times in all, with no second signature. In each, one process heard the other and gave the key up.
Under rolling cuts, freezes and restarts, also with slots of 300 ms on a crowded machine, finality never stood still for over 9 slots, and every key authored again within 30.
