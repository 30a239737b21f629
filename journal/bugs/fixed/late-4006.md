# `late-4006`: error 4006 came seconds late on busy cores

**Found by** a tester of payments, at `5d4a5efb`. Rank 3.

**How it showed.** It came after 26 s, against 23.

**Cause.** The wait runs in steps of 1 s, so that a freeze does not use it up. Each step counted as 1 s however late it ran.

**Fix.** A step counts for the time that it took, up to 2 s.

**Cost.** None.

**Test.** `CopyNeedsTest`.
