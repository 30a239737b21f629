# `set-aside-nonce-given-out`: a node gives out the nonce of a payment that may yet run (open)

**Found by** a tester of the mends to payments, at `0c0c1de4`, on real nodes. Rank 1 by the words of P33, though R1.1 allows it.

**How it showed.** A new program refused accepted payments, and both clients then gave out their nonces. The payments ran under the next program: four in each of two runs. None ran twice.

**Cause.** A payment that is [set aside](invalid-payment-runs-after-substitute.md) holds no nonce.

It has no fix and no test yet.
