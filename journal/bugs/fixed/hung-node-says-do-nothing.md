# `hung-node-says-do-nothing`: a validator whose disk hung blamed the network

**Found by** a tester of the operator's tools, on real nodes. Rank 3; it breaks P57.

**How it showed.** The file system of a Kestrel's mirror was frozen while its vote was needed. Finality stopped for want of that vote, and the node said `stalled`, with 200, and "Do not restart".

**Cause.** Only a write that failed was noticed. A missing vote shows only once blocks are finalized without it.

**Fix.** In a stall, a member whose disk thread has had writes to do for five slots, and has finished none, is `not_signing`, with 503 and an alert.

**Cost.** None. The key is still listed as voting, since it votes again as soon as the write ends.

**Test.** `HealthTest.aNeededValidatorWhoseDiskHangsDoesNotBlameTheNetwork`.

**A later tester** froze a real validator's mirror again, and got `not_signing` and 503 until it thawed. In a stall that others caused, with three pauses and a restart, over 700 polls never got it.
