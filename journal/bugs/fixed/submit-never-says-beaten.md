# `submit-never-says-beaten`: a beaten payment "may still be finalized" for ever

**Found by** a tester of payments, at `5d4a5efb`.

**How it showed.** A command was killed after signing, and the next one used its nonce. `validator submit` of the saved file always warned against signing again.

**Cause.** Only a newly signed transaction's sender and nonce were known to the wait.

**Fix.** They are read from the bytes, and `tessera_nonceFate` decides, as in [`command-pays-twice-behind-balancer`](command-pays-twice-behind-balancer.md). If the node's search does not begin at block 1, the message says so.

**Cost.** One more call at each poll.

**Test.** `SubmissionTest.submittingWhatWasBeatenNamesTheRival`, which fails without the fix.
