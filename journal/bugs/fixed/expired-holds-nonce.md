# `expired-holds-nonce`: a payment that was signed again after `invalid` was stranded or refused

**Found by** the review that listed the bugs of `eb5758e0`.

**How it showed.** Of 12 wallets that signed again as soon as they heard `invalid`, 2 were finalized. The others were given a nonce beyond a gap, or got 1014.

**Cause.** The watch ended by the transaction's last block, but the pool never read that. It noticed an expiry only by validating a sender's first transaction, every third head.

**Fix.** The pool removes what has expired as it moves to each head, and the next nonce does not count it (R1.1).

**Cost.** One more scan of the pool for each block.

**Test.** `KeptTest.whatHasExpiredHoldsNoNonce`.

**A second reader** read the fix, and found no way round it.

## In Ordo

Ordo's pool drops a transaction as soon as it has expired at the head, so it did not have this bug. "one that has expired at the head, or whose fork has lost, leaves its nonce to another" in `ordo/test/accepted.test.ts` now holds it to that.
