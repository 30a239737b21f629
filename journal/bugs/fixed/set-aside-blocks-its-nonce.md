# `set-aside-blocks-its-nonce`: payments that are set aside keep their successors out

**Found by** a tester of the mends to payments, at `0c0c1de4`, on real nodes. Rank 3.

**How it showed.** After an upgrade of the transaction version, a payment that was signed again for the very next nonce got 1016. That was on a Kestrel with a small pool, in 3 of 3 runs with the address's share full. `5d4a5efb` passes.

**Cause.** [Set-aside payments](invalid-payment-runs-after-substitute.md) keep their share (R5.1), and one that is signed again is not its record's first, so it gets no reserve.

**Fix.** The reserves are closed to replacements, since one fee buys many. A payment whose record has no leader replaces nothing, so it may now use them.

**Cost.** None.

**Test.** `AcceptedRoomTest.oneThatIsSignedAgainAfterAnUpgradeDoes`.
