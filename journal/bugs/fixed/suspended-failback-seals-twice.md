# `suspended-failback-seals-twice`: a machine that woke from a suspension sealed its standby's slots

**Found by** a tester of the fix of [`flapping-failover-seals-twice`](flapping-failover-seals-twice.md), on real Kestrels, in 3 of 3 runs.

**How it showed.** A machine was suspended, a standby took over and was cut off, and the machine woke two slots later. It caught up, and sealed within the standby's lease.

**Cause.** The spec's. Its timer had stood still, so it sat the step of its wall clock out (B1.1). By its old slot it had not been away, and it was not passed over (S4.1).

**Fix.** The slot of the block that it learns of counts too, as far as the wall clock bears that out. By the wall clock alone, a step on every node would make a whole new set yield. By the block alone, so would a chain that is led.

The same tester then stopped the wall clock too, as in a paused virtual machine, and both clients sealed twice. So the number of blocks that it has missed now bears a slot out as well.

**Cost.** None in ordinary running. **What is left** is under [`failover`](../open/failover.md#what-is-left).

**Test.** `GivingWayTest.aMachineThatWasSuspendedYieldsThoughItsTimerStoodStill`, and the one after it.

**A later tester** ran the fix that is capped by the wall clock on real Kestrels, and saw no second seal in two runs. With the wall clock stopped too, it still sealed three slots twice; before the fix, so did Ordo.

**A later tester** ran the rule of missed blocks on real nodes with both clocks stopped, twice with each client, once with epochs of 24 blocks. No slot was sealed twice, and the key sealed again 23 to 41 slots after it woke.
By reading, the rule gives no slot later than the block's own, so it stops no key that a clock in step with the chain would not. Led chains were not run.
