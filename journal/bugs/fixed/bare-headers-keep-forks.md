# `bare-headers-keep-forks`: in a stall, one faulty author could have a Kestrel keep forks beyond its budget

**Found by** a tester of the fix of [`stall-fills-disk`](stall-fills-disk.md), on real nodes.

**How it showed.** Finality and the head stood still. In each slot one member filled a valid block that lost, and put on the last a header whose body it never gave.
A Kestrel kept the states of all 400, in 2 of 2 runs. Without those headers it kept 38, and with them an Ordo kept 96. The disk was not measured.

**Cause.** `LiveHeaderBudget.leadingBlocks` spared every chain that led to a live block that was better than the head. Only the budget for bare headers bounded that, at tens of thousands of forks where F10 means 128.

**Fix.** It counts only each author's best, as F10 allows. The keys of a made-up set count with the member that announced it.
An author's best of the slots after the next counts apart: without it, a node whose clock was behind dropped a valid chain that it would soon need. So each faulty member can keep two forks.

**Cost.** When the budget is checked, one draw of authors for each block that is better than the head.

**Tests.** `LongStallTest.aBareHeaderOnEachDoesNotKeepAMembersFilledBlocksThatLost` and the one after it. In one run of the first case, a real Kestrel then held 81 of the 400.

**A later tester** ran the case again on a real Kestrel, once. Of the 400 blocks it held the states of 73 to 109 at each count. That no needed block is dropped was only read.
