# `old-history-leaves-stall`: a key that has been down for long does not end a stall when it is moved (open)

**Found by** a tester of keys, at 4ade88f4.

**How it showed.** A key had been down for 1,000 blocks when finality stopped. It was moved to a running Kestrel with its history. The import succeeded, the log was untrusted, and the stall went on, in 2 runs of 2. After 100 blocks the same move ended it.

**Cause.** `UnreadClaims.readWhileRunning` reads no more than 1,024 headers, and distrusts for good a log that needs more. A start has no such bound.

**A cure to try.** Read the older headers on another thread, with only that key silent.
