# `restart-waits-for-named-keeper`: a restart waits for a named keeper that is down

**Found by** a tester of the fix of [`keeper-list-rolled-back`](../fixed/keeper-list-rolled-back.md), whose cost it is.

**How it showed.** With one of two named keepers down, a restarted node gave 4005 for nonces and payments. Kestrel's `/health` was 200.

**Cause.** A node cannot tell a plain restart from a restore of its whole machine, and then the absent keeper may have the only copy.

**The wait is kept,** since the other choice is a wrong nonce.

**Fix.** Meanwhile the node has the condition `recalling`, and is not ready, so a balancer sends wallets elsewhere and the alert fires.

**Test.** `LostDiskNonceTest.whileItsKeeperIsAwayItGivesNoNonceAndTakesNoRivalThoughItRestarts`.
