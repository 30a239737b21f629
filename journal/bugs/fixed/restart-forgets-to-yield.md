# `restart-forgets-to-yield`: a restart ended a key's wait for its standby's lease

**Found by** a tester of the fixes of [`failover`](../open/failover.md), on real nodes of both clients.

**How it showed.** A machine was down, and a standby with an empty disk put a seal on the chain and was then cut off. The machine started, caught up, and was restarted at once.
It sealed within the standby's lease, and the offence was finalized. That happened in 3 of 5 runs with a Kestrel, and 2 of 4 with an Ordo. A key that yielded because it was passed over forgot that too.

**Cause.** The spec's. That a key yields (S4.1) was not saved, and the next run did not judge blocks that it already had.

**Fix.** The log says it, in its old format. A seal always leaves its slot above the slot floor. A key that begins to yield raises the floor to its last sealed slot, so that none is left,
and a key that starts with such a log begins to yield. Its next seal ends that. Blocks above F that a node loads from its disk are now judged too, in case it died before the log was written.

A pair is not affected: its signer keeps a floor of its own ([`restarted-pair-seals-twice`](restarted-pair-seals-twice.md)).

We did not raise the floor by 20 slots from now. A fast clock would then bar the key for long, the floor would hide the standby's later seals, and it would run out while the machine was down.

**Cost.** One more write of the log when a key begins to yield. Until its next seal, each restart makes that key wait for 20 slots; in a set of 600, that seal can be an hour away.
The same holds for a key whose log was lost, or was imported with no `slots`. Other keys restart as before. If every author is such a key, a restart of all stops the chain for 20 slots.
So does `history trust` on every author's empty log, if their blocks above F are on their disks.

**What is left** is under [`failover`](../open/failover.md#what-is-left): a process that is restarted before it has learnt of the standby, and a log that holds a slot far ahead of the chain. Such a slot must not become the floor, so that key's log does not change.

**Tests.** `GivingWayTest.andGoesOnWaitingIfItIsRestarted` and the three after it fail without the fix. The next two show that the wait ends, and that fast clocks do not prolong it.
Vectors in `restarts.jsonl` show both rules, and Ordo has a test in `order.test.ts`. Older vectors barred slots with a floor alone, and now give the log a slot too.

With the fix, the tester's case sealed no slot twice in 3 runs with a Kestrel and 4 with an Ordo, nor in one run with a Kestrel that had been passed over.

**A later tester** paused a real Ordo until it was passed over, and killed it once its log showed that. In 6 runs it sealed no sooner than 19 slots after it answered again, also with the earlier log put back beside the mirror, or after an export and import. After a plain restart it took 9 and 12.

**A later tester** saw no second seal in three runs on real nodes, two with a Kestrel and one with an Ordo. Two nodes of each client were also restarted together after their keys had lost their logs in turn, or been cut off in turn, and after `history skip` with `history trust`: finality was back within 10 slots each time.
