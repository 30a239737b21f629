# `invalid-after-replacing-pays-twice`: a wallet that had added a tip paid again after `invalid` (partly open)

**Found by** a tester of clients, on real nodes of both, with no fault. Rank 2; it breaks P37.

**How it showed.** A wallet signed its payment again with a tip, just after an author had taken the first. One watch ended with `usurped`, and the other with `invalid`. The wallet signed again with the next nonce, as the guide allowed. 38 of 400 paid twice.

**Cause.** Each answer was true of its own bytes. But the guide and P37 called it safe to sign again, though a rival may be the same payment. No node can tell whether it is.

**Fix.** The guide and R2 say that whoever has signed several with one nonce keeps to that nonce, and looks them all up once it is `stale`. In the tester's control, which looks them up, 33 of 200 wallets met `invalid`, and all paid once.

**Cost.** Such a wallet must remember all that it has signed with that nonce.

## What is left

A wallet that goes by P37 alone still pays twice. Ending the second watch with `usurped` would help only where one node has seen both, and would change R2, both clients and the checkers. It was not built.

**Test.** `WatchTest.aReplacementIsNotCalledInvalidIfWhatItReplacedHasRun` is expected to fail.
