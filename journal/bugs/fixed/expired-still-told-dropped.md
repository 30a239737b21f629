# `expired-still-told-dropped`: a watch ended with `dropped`, and not `invalid`

**Found by** reading [`expired-told-dropped`](expired-told-dropped.md).

**How it showed.** A watch began in a block that lost, and that block had also funded the payment.

**Cause.** The pool knew a transaction's name only from `validate`.

**Fix.** [The records](../../decisions/node/one-record-for-each-nonce.md) had removed that cause, since a name no longer depends on funds. That is by reading.

**Test.** `WatchTest.aWatchBegunInALostBlockSaysInvalidOnceTheTransactionHasExpired`, in which `validate` never accepts it.
