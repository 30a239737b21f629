# `next-nonce-loses-a-payment`: the next nonce was one that the node had accepted

**Found by** the review that listed the bugs of `eb5758e0`.

**How it showed.** After `accepted import`, a wallet with three accepted payments was given nonce 0. Its fourth payment was accepted too, and only three were finalized.

**Cause.** R1 said "counting the pool", but kept transactions are often outside it. Kestrel counted those whose sender it knew, and it learned the sender of an imported one only when the pool took it.
Reading found three more ways: one accepted while a block held it, once that block lost; one that could pay again since the last head; and one whose rival of the same nonce had been let go.

**Fix.** The spec's new R1.1 counts all that is kept. Before it answers, `NextNonce` asks the program about every kept transaction whose sender is unknown, and again about a refused one that has the nonce it is about to give.
The answer waits for that, and is not 4001, so a node that has caught up never says again that it has not.

**Cost.** The first answer after an import waits for one validation of each imported transaction.
The nonce of one that the program refuses now is still given out, since a payment behind it could not run.

**Test.** The four `KeptTest.theNextNonceCounts…`.

**A second reader** found a fifth way, now mended: an imported payment that could not pay was not asked about again between the block that funded it and the pool's next check.
So the first answer at each head now waits for one validation of each refused import, for at most 64 blocks. The test is `KeptTest.theNextNonceCountsARefusedImportAsSoonAsABlockFundsIt`.

## In Ordo

Ordo asked only its pool, which lacks kept transactions after a restart, a reorg, a flood or an import. It now steps over those too, as R1.1 says, and first learns the senders of imported ones, which it keeps whatever room there is.
That costs one validation at each head for each of the sender's that the pool lacks, in the asking client's time. The tests are those of the next nonce in `ordo/test/accepted.test.ts`.

A second reader read Ordo's next nonce against R1.1, for a reorg, an import and a head that moves during the answer, and found no fault. Nothing was run beyond its tests.
