# `command-pays-twice-behind-balancer`: a final payment was called lost

**Found by** a tester of payments, at `5d4a5efb`.

**How it showed.** Behind a balancer with one slower node, a wallet command said that another transaction had used its nonce, and to run it again. 4 of 26 payments were made twice.

**Cause.** A null from `chain_getBlock` counted as a block without the transaction, and a used nonce then counted as proof of a rival.

**Fix.** "Beaten" needs `tessera_nonceFate` to name another hash, which the message shows. A null, 4002, 4003 or 4005 about a block is no answer, and is asked again for 10 s.

**The same mistake elsewhere.** Blocks were fetched by number, so a node on a losing fork could have had the command say "Done". They are now followed by parent hash, down from a finalized one.
"Done" needs the event of success. An event of an unknown kind, which ended the command with a stack trace after it had paid, now gives "it was finalized".

**Cost.** A block that really is pruned takes 10 s to be reported. Through a node with no `tessera_nonceFate`, a beaten payment ends as unknown.

**Test.** `SubmissionTest.aNodeThatLacksTheBlockDoesNotMakeAFinalPaymentLookBeaten`, and the three after it. All fail without the fix.
