# `resend-is-an-error`: sending an accepted payment again got an error, and it was then finalized

**How it showed.** Ordo answered the same bytes with their hash, then 1014, and then 1010. A wallet that believes either signs again, and pays twice.

**Cause.** R2 excused only a watch of a pooled transaction. Kestrel had the fault too, for a kept transaction outside its pool: 1016 in a flood, and 1010 while its sender could not pay.

**Fix.** R2 now says that sending a pooled or kept transaction again is no error.
Kestrel makes one exception, for a restored transaction whose nonce is used. It may be in a block from before the start, so a watch could falsely end `invalid`. That gets 1010, as any long-final transaction does.

**Cost.** None. The guide for applications says what `stale` means after a lost answer.

**Test.** The two `KeptTest.sendingAgainIsNoError…`, and `whatMayHaveBeenFinalizedBeforeARestartIsNeverCalledInvalid`.
