# `invalid-after-replacing-pays-twice`: a wallet that had added a tip paid again after `invalid`

**Found by** a tester of clients, on real nodes of both, with no fault. Rank 2; it breaks P37.

**How it showed.** A wallet signed its payment again with a tip, just after an author had taken the first. One watch ended with `usurped`, and the other with `invalid`. The wallet signed again with the next nonce, as the guide allowed. 38 of 400 paid twice.

**Cause.** Each answer was true of its own bytes. But the guide and P37 called it safe to sign again, though a rival may be the same payment. No node can tell whether it is.

**Fix.** The guide and R2 say that whoever has signed several with one nonce keeps to that nonce, and looks them all up once it is `stale`. In the tester's control, which looks them up, 33 of 200 wallets met `invalid`, and all paid once.

**Cost.** Such a wallet must remember all that it has signed with that nonce.

## What that left

A wallet that went by P37 alone still paid twice.

**What we tried,** in Kestrel alone. When a block held a rival that the node had pooled, kept or replaced, the watch ended with `usurped`, naming that rival, in place of `invalid`. The test below then passed, with the pool's others.

| Wallets that paid twice | Kestrel | Ordo, unchanged |
|---|---|---|
| The tester's case, before the change | 4 of 100 | 3 of 100 |
| The tester's case: both sent to one node, 0.3 s apart | 0 of 200 | 6 of 200 |
| The first sent to the author, and the second to the node at most 6 ms later | 4 of 500 | 3 of 500 |

**Why we did not keep it.**

- It cures only the case where the node has taken both. In the last row the watches still ended with `usurped` and `invalid`. By reading, a node that has the second already refuses the first when gossip brings it, and so never learns whose it is.
- It does not say that the payment ran. Six wallets of the second row heard `usurped` twice, and the second cannot be told from a replacement that may never run. They paid once only because the tester's wallet does nothing on `usurped`.
- It changes what `usurped` means in R2, and in Ordo. And the history checker refuses a usurper that could not outrank what it usurped.

**A whole fix** needs both clients to learn the sender and nonce of every transaction in a finalized block, which only the program can read. It needs a new last notice in R2 that names the one that ran, which stock libraries do not know, and checkers to match.
Even then the wallet must remember what it has signed, since only it can tell whether that rival is the same payment. A wallet that remembers is safe already, by the guide.

**The whole fix** came with [one record for each sender and nonce](../../decisions/node/one-record-for-each-nonce.md). It needed no new notice: the first watch stays open, and says `finalized`.

**Test.** `SendingAgainTest.aReplacedPaymentThatRunsIsCalledFinalizedWellBeforeItsReplacementIsCalledUsurped`.
