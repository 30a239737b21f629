# `switch-forgets-sender`: a change of client lost a payment whose sender could not pay for a while

**Found by** a tester of the operator's tools.

**How it showed.** The tester switched a node while an accepted payment lacked funds. The new client let it go after 64 blocks. A node that was only restarted kept it.

**Cause.** An export holds only bytes, and a refusal names no sender. R5 let such a transaction go after 64 blocks of refusals, since it might be final already.

**Fix.** It is kept while the reason is `account` or `fee`.

**Cost.** An imported transaction that never pays holds its room for 8,192 blocks, as any other does, and is validated at each head.

**Test.** `KeptTest.anImportIsLetGoIfItIsDeadButNotIfItsSenderCannotPay`.

## In Ordo

Ordo follows the same rule, at the same cost. The first next nonce at each head waits for those validations. The test is "an import is let go if it is dead, but not if its sender cannot pay" in `ordo/test/accepted.test.ts`.

**A later tester** ran the first script again on real nodes. After 80 blocks without funds the payment was finalized, after a switch in either direction and after a plain restart.
