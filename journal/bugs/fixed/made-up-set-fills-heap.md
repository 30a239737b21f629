# `made-up-set-fills-heap`: one member's headers ran a node out of memory in a stall

**Found by** the review that listed the bugs of `eb5758e0`.

**How it showed.** A header with no body announced 1,000 made-up keys, which sealed headers of 72 kB for every past slot. A heap of 1 GB lasted a minute.

**Cause.** The budget for headers held back only waiting and early ones. A live header was free.

**Fix.** An earlier mend had a crowded tree refuse authors that are not proven, and that attack no longer works. But a member could still have one header taken for each slot since F in which it is an author, and a made-up seed makes it one in all.
So `LiveHeaderBudget` now drops live blocks that cannot be executed and that no vote, mark or saved round needs (spec F10). It looks whenever the tree has grown by 4 MiB, and acts if they pass 8 MiB.
Each author keeps an equal share, nearest to execution first, so that a member displaces only its own blocks and those built on them. All that is dropped can be fetched again.
A dropped block frees its author's allowance, so its body is deleted too. The first form of this fix left it on disk, which a member could then have filled.

**Cost.** A node that catches up through a long stall, whose headers are large and have no marks, may fetch some twice.

**Not covered.** Valid blocks of a losing fork stay. So does whatever a restart finds on disk, until F passes it.

**Tests.** `LongStallTest.rejectedBlocksThatAreDroppedLeaveTheDiskToo`, `LongStallTest.aMembersBareHeadersStayWithinTheBudgetAndDisplaceNobodyElses` and `aLongChainOfBareHeadersLosesItsTopAndKeepsWhatIsExecutedNext`.

**A second reader** tried whole blocks above one whose body never comes. They are dropped and deleted (`LongStallTest`). The budget counts only headers, so it bounds their bodies only by their number.

## In Ordo

Ordo kept two such headers for each slot and rank, however long the stall. Its live headers with no body, or at or above a rejected block, now have a budget of 16 MiB (`consensus/surplus.ts`). Past it, those of unproven authors go first, and then those of the authors that hold most, from memory and from disk.
A large header that is dropped still counts among its author's rivals, so the same ones cannot go round for ever. A node that catches up through large headers may have to fetch some twice.
The test is "headers with no bodies have a budget, and keep no block out" in `ordo/test/trust.test.ts`.
The attack itself is too short to tell the two versions apart: Ordo survived it before and after, even with 160 MB of heap. While 830 MB of headers came, the process levelled off between 400 and 500 MB, which we take to be garbage and have not traced.

A second reader found a way round Ordo's budget: whole blocks above one whose body never comes were not counted, though they can never be executed. An empty body costs their author nothing.
They count now, and F10 says so. The test is "whole blocks above one with no body are within that budget". The budget is still of headers alone, so the bodies of such blocks are bounded only by their number.
