# `expired-at-head-gives-nonce`: the next nonce was that of a payment which another fork held

**Found by** a tester of clients, on real nodes of both. Rank 2; it breaks P33 and P34.

**How it showed.** In a stall, a node's head moved to a fork that lacked an accepted payment, and was past its last block. The node gave that nonce out, and accepted a second payment with it. The first fork won, so the second payment never ran.

**Cause.** R1.1 judged expiry at the head, though only finality settles it.

**Fix.** The node answers 4005 for that account until F has reached the payment's last block, which is when its watch ends with `invalid`.
Unlike [`refused-nonce-given-out`](refused-nonce-given-out.md), this does not wait for a reorg, since the node may never have seen the fork that holds the payment.

**Cost.** A wallet whose payment expires gets no nonce for a block or two, or for as long as a stall lasts. One that waits for `invalid` loses no time.

**Tests.** `KeptTest.theNonceOfAPaymentThatHasExpiredOnlyAtTheHeadWaitsForFinality`, and the next.
In `ordo/test/accepted.test.ts`, "nor is that of one that has expired at the head, until F has reached its last block". With the fix, the tester's case got 4005 from a real Ordo, and lost nothing there, in its one run.

**A later tester** ran that case again, and got 4005 from both clients. Killed and restarted in the stall, neither gave a nonce, and afterwards both gave the right one, whichever fork won (one run each way).
