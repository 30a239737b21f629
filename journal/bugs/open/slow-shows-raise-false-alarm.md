# `slow-shows-raise-false-alarm`: a pair that is short of CPU can raise the alarm while one node shows the other a chain (open)

**Found by** a tester of the core, once, at `fababdae`, on crowded cores. After a restart of all, the alarm said for 16 slots that a pair's Ordo "cannot get that block". It had no peers. Finality went on.

**Cause,** from the logs, which do not have the messages themselves. Ordo had restarted on a losing fork, and lacked eleven blocks of its partner's chain. It can only ask for those one at a time, from the top down (G5).
That took about 10 s, while Kestrel was so starved that it ran out of time for an empty block. Each Show excuses a wait for 2T, which was a third of a second (G11). The rest counts as a disagreement, and a slot and a quarter of it raises the alarm.
[The bar at a change block](../fixed/old-quorum-backs-replaced-machine.md) had no part: the wishes were prevotes, and the set changed only after the first alarm.

**Why it is left.** To the signer, a slow partner looks like one that names a block and does not show it, until the block comes. Excusing an Ask that is still open would delay that true alarm, which is promised within two slots.
A cure to try is to forget, at each new block that is shown, the time that was counted for `block` alone. Forgetting all of it would hide a true disagreement on votes from a node with no peers, which is shown a block in every slot.

**Test.** `PairSignerTest.norIfThePartnerTakesMostOfASlotToShowEachBlock` is expected to fail.
