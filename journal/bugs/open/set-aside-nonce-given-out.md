# `set-aside-nonce-given-out`: a node gives out the nonce of a payment that may yet run

**Found by** a tester of the mends to payments, at `0c0c1de4`, on real nodes. Rank 1 by the words of P33, though R1.1 allowed it.

**How it showed.** A new program refused accepted payments, and both clients then gave out their nonces. The payments ran under the next program: four in each of two runs. None ran twice.

**Cause.** A payment that is [set aside](../fixed/invalid-payment-runs-after-substitute.md) held no nonce.

**Fix.** Every open record holds its nonce. If it has no leader, the answer is 4005, and names the nonce. The sender may still sign again with it, at no tip.

That would have let a lying peer shut any account out, by handing a forged transaction to a node that has just started. So what comes from a peer that is in no list is hearsay: it is saved only once the program passes its signature, and is let go if F refuses it.

**Not chosen.** Skipping the nonce would have every later payment wait behind one that may never run.

**Cost.** After an upgrade that refuses its payment, a wallet that asks for a nonce waits until that payment's era ends. With no era it must name the nonce itself. A listed keeper that lies can cause the same at its node.
A true payment that comes back only as hearsay, while a bad program refuses it, is let go, since a forgery looks just the same. Its keeper still has it.

**Test.** `SetAsideTest.itsNonceIsNotGivenOutButItsSenderMaySignAgainWithIt`, and `aStrangerCannotHoldANonceWithAForgeryThatItCallsACopy`.

That wait is `set-aside-holds-nonce`, an expected failure in `ordo/test/accepted.test.ts`. It is left, since each nonce that the node could give is worse: the payment's own may be used twice, and the next may never be reached.
