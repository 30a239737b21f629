# `unfunded-copies-fill-gap-room`: a stranger fills a keeper's room for nothing (open)

**Found by** reading N15.2. Rank 2.

**How it showed.** In the pool's tests, peers sent copies from accounts with no funds. A wallet's payment behind a nonce gap then got 1016.

**Cause.** A keeper must take a copy that waits for funds, and anyone can sign one. With no era it also gives up its place after 8,192 blocks, so more can follow, until the node keeps too many.

**An attempt that failed.** At `78727535` such copies had a room of their own. A tester showed on real nodes that it was smaller than what a node can accept, so accepted payments lost their second copy (`unfunded-copies-not-made-again`). That is worse, and it was undone.

Kestrel's earlier rule, which counted them as behind a gap, had that fault too. So they now take the ordinary room alone, as N15.2 says, and `AcceptedRoomTest.aPeerHasAsMuchRoomForCopiesThatWaitForFundsAsForOthers` guards that.
The cost is that about 130 addresses can fill the ordinary room with no funds at all. The reserves of R5.1 stay closed to them.

**Left to try.** A room of their own that is as large as the ordinary one.

**Test.** `AcceptedRoomTest.copiesOfUnfundedAccountsTakeNoRoomFromOthers` is expected to fail.
