# `slow-signer-clock-weakens-floors`: a slow clock lets a deaf node bear out old floors (open)

**Found by** the review that listed the bugs of `5d4a5efb`, by reading.

**How it showed.** A signer has lost its log. One node lies, and leads the other, which has no peers, through old rounds. The log is then trusted with floors below its lost votes.

**Cause.** Only blocks from after the signer's start should count (G8), and it judges that by its wall clock.

**What was done.** Nothing yet. It takes a lost log, a fault in each node, and a clock that is over 16U slow. A cure could require the deaf node to finalize a claim of this run, which needs no clock. That is untried.

**Cost.** None.

**Test.** `PairSignerTest.aNodeThatFollowsOldBlocksBearsNoFloorOutThoughTheSignersClockIsSlow` is expected to fail.
