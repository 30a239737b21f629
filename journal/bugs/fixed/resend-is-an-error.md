# `resend-is-an-error`: sending an accepted payment again got an error, and it was then finalized

**Found by** the review that listed the bugs of `eb5758e0`.

**How it showed.** Ordo answered the same bytes with their hash, then 1014, and then 1010. A wallet that believes either signs again, and pays twice.

**Cause.** R2 excused only a watch of a pooled transaction. Kestrel had the fault too, for a kept transaction outside its pool: 1016 in a flood, and 1010 while its sender could not pay.

**Fix.** R2 now says that sending a pooled or kept transaction again is no error.
Kestrel makes one exception, for a restored transaction whose nonce is used. It may be in a block from before the start, so a watch could falsely end `invalid`. That gets 1010, as any long-final transaction does.

**Cost.** None. The guide for applications says what `stale` means after a lost answer.

**Test.** The two `KeptTest.sendingAgainIsNoError…`, and `whatMayHaveBeenFinalizedBeforeARestartIsNeverCalledInvalid`.

**A second reader** read the fix, and noted that a kept transaction still gets 4001 while its node is catching up, as R3 says.

## In Ordo

Sending an accepted payment again got 1014 while it was pooled, and 1010 once a block held it, although it was then finalized. Ordo gave every submission to its pool, which knows neither what is kept nor what is in a block.
It now answers with the hash for one that is kept or pooled, or is among the last 65,536 of the head's chain. After a start it knows those of 32 blocks below the head, and 32 below F. A new watch begins with where the transaction stands.
That costs up to about 20 MB. Of an older one the node still says 1010, "stale" (spec R2). The test is "sending again is no error, wherever the transaction stands" in `ordo/test/accepted.test.ts`.

A second reader made Ordo's test insist on 1010 for a rival of a finalized transaction again, where it had come to take 4005 too.

That reader found one more case. Ordo judges a transaction that it does not keep, and that an unfinalized block holds, by that block's parent. If only that block funded its sender, the answer was 1010 until the block was final.
No state that the node has admits such a transaction, so nothing names its sender. It is now accepted and kept all the same. If its block is retracted, the node asks the program at each head until it learns the sender, or R5's 64 blocks of refusals have passed.
The test is "nor is it if the block that holds it also funded its sender, and it is then kept".
