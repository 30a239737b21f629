# `unfunded-copies-fill-gap-room`: a stranger filled a keeper's room for nothing

**Found by** reading N15.2. Rank 2.

**How it showed.** In the pool's tests, peers sent copies from accounts with no funds. A wallet's payment behind a nonce gap then got 1016.

**Cause.** A keeper must take a copy that waits for funds, and counted it as behind a gap. With no era it also gave up its place after 8,192 blocks, so more could follow, until the node kept too many.

**Fix.** Such copies have a room of their own, and keep their places there, across a restart too.

**Cost.** Up to 16 MiB more are kept. Strangers can still fill that room. A payment that waits for funds, and whose keeper has gone, must then find its second copy at another node.

**Test.** `AcceptedRoomTest.copiesOfUnfundedAccountsTakeNoRoomFromOthersAndDoNotGrowWithTime`.
