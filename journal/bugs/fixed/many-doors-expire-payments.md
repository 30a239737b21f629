# With over 16 nodes taking payments, an overload still expired some

**Found by** a tester of [the door](../../decisions/node/one-measure-at-the-door.md), at `22efbe60a` and `8f58002e7`, on both clients.

**How it showed.** 800 addresses offered 1.5 times what blocks hold through 24 nodes, with an era of 64 and no tip. In two runs, 299 of 4,507 accepted payments expired, and 231 of 5,463. Through two nodes none did.

**Cause.** Once payments were near to expiring, each node still took a sixteenth of a block. So 16 nodes filled every block, the price rose, and newcomers outranked the old.

**Fix.** [The share is the network's](../../decisions/node/one-share-for-the-network.md): it is counted in the pool, by priority.

**Tests.** `OverloadTest.aRisingPriceLetsNothingStarve` with 24 nodes, which was expected to fail before, and `WaitLimitTest.whatOutranksTheExpiringHasAQuarterOfABlockWhicheverNodesTookIt`.

The first case ran twice more, with both clients on two crowded cores, and **was void both times.** With 20 nodes too few blocks were full. With 24, and blocks of 32, it ran out of time after about 85 blocks of load. By then 2,803 were accepted, 1,109 were refused, and none had expired.

**Cost.** While payments are near to expiring, one that does not outrank them is refused unless it tips. The decision has the rest.
