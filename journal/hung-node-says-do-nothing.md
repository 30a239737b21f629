# `hung-node-says-do-nothing`: a validator whose disk hung blamed the network

**Found by** a tester of the operator's tools, on real nodes. Rank 3; it breaks P57.

**How it showed.** The file system of a Kestrel's mirror was frozen while its vote was needed. Finality stopped for want of that vote, and the node said `stalled`, with 200, and "Do not restart".

**Cause.** Only a write that failed was noticed. A missing vote shows only once blocks are finalized without it.

**Fix.** In a stall, a member whose disk thread has had writes to do for five slots, and has finished none, is `not_signing`, with 503 and an alert.

**Cost.** None. The key is still listed as voting, since it votes again as soon as the write ends.

**Test.** `HealthTest.aNeededValidatorWhoseDiskHangsDoesNotBlameTheNetwork`.
