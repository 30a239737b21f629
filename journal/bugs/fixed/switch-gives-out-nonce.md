# `switch-gives-out-nonce`: after a change of client, a kept payment's nonce was given out

**Found by** a tester of the operator's tools, on real nodes of both clients. It had been noted by reading in [`refused-nonce-given-out`](refused-nonce-given-out.md). Rank 2; it breaks P33 and P35.

**How it showed.** A node had accepted a payment whose sender could not pay for now. After `kestrel switch`, the next nonce was that payment's, and the wallet's next payment took its place.

**Cause.** An export held only the transactions' bytes, and the program names no sender for one that it refuses.

**Fix.** Each line also gives the sender, nonce, expiry and priority that the first node had learned (R5.2).

**Cost.** The format of the file. Older files are still read.

**Tests.** `KeptTest.whatIsImportedHoldsItsNonceThoughItsSenderCannotPay`, and `TransactionJournalTest.anExportCarriesTheNonceThatTheProgramWouldNotNameForASenderWhoCannotPay`.
Ordo's is "an import that names its sender holds its nonce, though the sender cannot pay" in `ordo/test/accepted.test.ts`.

**A later tester** ran the script again on real nodes in both directions, and both payments were finalized. But after an import of an older file, Kestrel did not save the sender that it then learned, and gave the nonce out after a restart.

**A later tester** ran the script again on real nodes, in both directions. Each time the nonce was not given out, and both payments were finalized.
