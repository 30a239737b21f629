# `restart-forgets-to-yield`: a restart ends a key's wait for its standby's lease

**Found by** a tester of the fixes of [`failover`](failover.md), on real nodes of both clients. It is open.

**How it shows.** A machine is down, and a standby with an empty disk puts a seal on the chain and is then cut off. The machine starts, catches up, and is restarted at once.
It seals within the standby's lease, and the offence is finalized. That happened in 3 of 5 runs with a Kestrel, and 2 of 4 with an Ordo. In the other two with a Kestrel, the restart came as the lease ended.
With one start and no restart, none of four runs sealed twice.

**Cause.** The spec's. The key begins to yield when it sees a seal that its log lacks (S4.1), but that is not saved, and the next run does not judge blocks that it already has.

A key that yields because it was passed over forgets that too. Both clients sealed twice that way, in one run each. Its log then has every seal on the chain, which is the form that [`failover`](failover.md#what-is-left) lists.

**Fix.** None has been tried. Raising the log's slot floor by `FAILBACK` whenever a key begins to yield may close both, at no cost to an ordinary restart.
Until then, stop the standby before restarting the old process.

**Test.** `GivingWayTest.andGoesOnWaitingIfItIsRestarted` is expected to fail. The one before it is the same story with no restart.
