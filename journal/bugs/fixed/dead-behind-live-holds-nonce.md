# `dead-behind-live-holds-nonce`: Ordo counted a payment whose era had lost

**Found by** a tester of the fixes. It was only in Ordo. Nothing was lost.

**How it showed.** The tester had a payment accepted on a fork, behind one with no era. The fork lost, and with it that payment's era. Ordo still counted it in the next nonce, and refused a new one of its nonce with 1014 (spec R1.1).

**Cause.** At a new head the pool validates only each sender's first transaction again.

**Fix.** A pooled transaction that has not been validated since the last reorg is validated before it counts in a next nonce, or keeps out a rival.

**Cost.** The first next nonce of a sender after a reorg validates all that it has pooled.

**Test.** "so does one whose fork has lost, though it is pooled behind one that can run" in `ordo/test/accepted.test.ts`.

**A later tester** ran the first script again on real nodes. Ordo gave the right next nonce, and took the payment that was signed anew.
