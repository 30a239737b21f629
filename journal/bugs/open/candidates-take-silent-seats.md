# `candidates-take-silent-seats`: any candidate can replace a member that is only cut off (open)

**Found by** the author of [the mend to evictions](../fixed/eviction-lowers-safety.md), by reading.

**How it shows.** A member that misses five roll calls loses its seat to the richest candidate, however poor. So whoever can cut members off for five epochs can raise the faulty share of a set. The member loses no stake, and can outbid the newcomer when it returns.

**Cause.** The chain holds the same blocks whether a member is cut off or gone for good.

**Why it is not mended.** A program must therefore treat the two alike. If it evicts neither, dead members add up until finality ends for good, and no upgrade can then be finalized.
Asking the candidate for the member's stake does just that, since one with more than the poorest member has won a seat already. Asking for some part of it is what `MinStake` does. A longer silence only lengthens the cut that is needed, and the time for which dead members count. These were argued, and not built.

**Test.** Its case in `runtime/test/open-bugs.test.ts` is expected to fail.
