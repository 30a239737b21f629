# `unfunded-copies-fill-gap-room`: a stranger fills a keeper's room for nothing

**Found by** reading N15.2. Rank 2.

**How it showed.** In the pool's tests, peers sent copies from accounts with no funds. A wallet's payment behind a nonce gap then got 1016.

**Cause.** A keeper must take a copy that waits for funds, and anyone can sign one. With no era it also gives up its place after 8,192 blocks, so more can follow, until the node keeps too many.

**An attempt that failed.** At `78727535` such copies had a room of their own. A tester showed on real nodes that it was smaller than what a node can accept, so accepted payments lost their second copy ([`unfunded-copies-not-made-again`](../fixed/unfunded-copies-not-made-again.md)). That is worse, and it was undone.

**Fix.** They have a second room, with the size and the rules of the ordinary one (N15.2). So no peer has fewer places for them than it had, and they count for nothing against payments.
After a restart they go back into it. They are known by having been saved with no priority, so no format changes.

**Cost.** The most that strangers can make a node keep nearly doubles. The new room is 128 MiB by default.

**What is left.** About 130 addresses can fill that second room. A payment that waits for funds, and whose keeper has gone, then has one copy until it is funded, or another peer has room.
A keeper cannot tell such a payment from a stranger's, since both are signed by an empty account. `AcceptedRoomTest.norDoTheyKeepOutAPaymentThatWaitsForFunds` is expected to fail.

**Tests.** `AcceptedRoomTest.copiesOfUnfundedAccountsTakeNoRoomFromOthers`, which was an expected failure, and the two after it. Ordo's are "copies of unfunded accounts leave the room for nonce gaps, after a restart too", and the one on lasting copies.
