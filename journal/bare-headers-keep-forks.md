# `bare-headers-keep-forks`: in a stall, one faulty author can have a Kestrel keep forks beyond its budget

**Found by** a tester of the fix of [`stall-fills-disk`](stall-fills-disk.md), on real nodes. It is open.

**How it shows.** Finality and the head stood still. In each slot one member filled a valid block that lost, and put on the last a header whose body it never gave.
A Kestrel kept the states of all 400, in 2 of 2 runs. Without those headers it kept 38, and with them an Ordo kept 96. The disk was not measured.

**Cause.** `LiveHeaderBudget.leadingBlocks` spares every chain that leads to a live block that is better than the head. F10 has a node count only each author's best, and none of a slot after the next.

By reading, the budget for bare headers still bounds it, but at tens of thousands of forks where F10 means 128. While the head moves, each fork needs more headers, so fewer are kept. All go when finality returns.

**Fix.** None has been tried. Count only those tops that F10 names, as Ordo does.

**Test.** `LongStallTest.aBareHeaderOnEachDoesNotKeepAMembersFilledBlocksThatLost` is expected to fail.
