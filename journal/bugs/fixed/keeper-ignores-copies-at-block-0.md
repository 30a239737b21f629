# `keeper-ignores-copies-at-block-0`: a launched Kestrel kept no copy until block 1

**Found by** a tester of payments, at `b5ac6a28`, who saw one 4006 beside a running keeper. Ordo's fixer traced it to Kestrel. Rank 3: nothing was lost.

**How it showed.** On a new network that had no block yet, every payment whose keeper was a Kestrel got 4006.

**Cause.** A node is caught up from its start if that launches the network (S9). But the pool's service learned this only from changes to the node's standing, and the first came with block 1.

**Fix.** It is told the first standing too.

**Test.** `LostDiskNonceTest.aKeeperSavesCopiesBeforeTheFirstBlock`.
