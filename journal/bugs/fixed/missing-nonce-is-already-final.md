# A final nonce was listed as missing

**Found by** a tester, at `4ade88f4`.

**How it showed.** Nonce 2 of 2,000 accounts waited at a node, and their nonce 0 ran through another. For about a second `tessera_waitingTransactions` still gave `missingNonce: 0`, for over half of them.

**Cause.** The list gave the pool's idea of each gap. The pool learns that a block has used a nonce which it never held only when that sender's turn to be checked comes.

**Fix.** `NonceGaps.list` reads each listed sender's nonce at the head, and tells the pool, before it answers. The gauge `kestrel_waiting_transactions` can still lag by that second.

**Test.** `TransactionPoolTest.aNonceThatABlockHasUsedIsNotCalledMissing`.

**Cost.** The call reads a nonce for each sender that it lists, or finds to wait no longer.
