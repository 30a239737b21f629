# With over 16 nodes taking payments, an overload still expires some

**Found by** a tester of [the door](../../decisions/node/one-measure-at-the-door.md), at `22efbe60a` and `8f58002e7`, on both clients.

**How it shows.** 800 addresses offered 1.5 times what blocks hold through 24 nodes, with an era of 64 and no tip. In two runs, 299 of 4,507 accepted payments expired, and 231 of 5,463. Through two nodes none did.

**Cause.** Once payments are near to expiring, each node still takes a sixteenth of a block. So 16 nodes fill every block, the price rises, and newcomers outrank the old.

**Why it is open.** That share is all that keeps a node's clients from being shut out by a flood through a node that refuses nothing. Two cures give it up, and neither has been tried: count peers' transactions against the share, or let it shrink to nothing as the oldest ages.
A node would have to tell many small shares from one flood, perhaps by dividing its share by the number of peers that bring new transactions.

**Test.** `OverloadTest.norDoManyNodesThatEachTakeTheirShare` is expected to fail.
