# Payouts with a small tip were never refused, and expired

**Found by** a tester of [the new door](../../decisions/node/one-measure-at-the-door.md), at `22efbe60a`, on both clients. The exemption was older.

**How it showed.** Tills sent untipped transfers to one node, and a service sent batches of 250 with a tip of 10,000,000 to another. None of 800 batches was refused, and 596 expired. With one node for both, the batches used up the tills' share.

**Cause.** A tip above the median of the last 63 transactions passed every bound. The median lets only half outbid, but it counts heads: the tipped were 40% of those, and 98% of the places.

**Fix.** A tip lets in only a transaction of at most two places, and none whose era is about to end. Weighing the median by places was not built: one batch outweighs its whole window.

**Test.** `WaitLimitTest.aTipLetsInNeitherAHeavyTransactionNorOneWhoseEraIsEnding`. In the first case each client then refused 712 of 800, and none expired.

**Cost.** A heavy transaction cannot buy its way into a busy node. It passes as an untipped one does.
