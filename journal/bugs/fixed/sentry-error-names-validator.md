# `sentry-error-names-validator`: error 4005 gave away a hidden validator's address

**Found by** a tester of the core, on real nodes of both clients. Rank 3.

**How it showed.** A sentry lost its data while its validator, which was also its keeper, was down. Any client that asked for a nonce was told the validator's address.

**Cause.** R5.5 had the error say whom the node waits for.

**Fix.** The error names nobody, and RPC can no longer learn who the keepers are. The log still says.

**Cost.** None.

**Test.** `LostDiskNonceTest.whileItsKeeperIsAwayItGivesNoNonceAndTakesNoRivalThoughItRestarts`, which used to demand the address.
