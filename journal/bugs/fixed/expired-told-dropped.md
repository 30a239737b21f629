# `expired-told-dropped`: an expired payment was told `dropped`, 64 blocks late

**Found by** the review that listed the bugs of `eb5758e0`.

**How it showed.** A watch began while a block held the transaction. That block lost, and so did the one in which its era began.

**Cause.** The program names the sender, nonce and last block only of a valid transaction, and one that a block holds is stale at the head.

**Fix.** The pool validates such a transaction once, on the parent of its block.

**Cost.** One validation. If the program refuses it there too, as when the same block funded it, the watch still ends `dropped`, which is true but says less.

**Test.** `WatchTest.aWatchBegunInALostBlockSaysInvalidOnceTheTransactionHasExpired`.

**A second reader** read the fix, and found nothing more.
