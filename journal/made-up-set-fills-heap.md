# `made-up-set-fills-heap`: one member's headers ran a node out of memory in a stall

**How it showed.** A header with no body announced 1,000 made-up keys, which sealed headers of 72 kB for every past slot. A heap of 1 GB lasted a minute.

**Cause.** The budget for headers held back only waiting and early ones. A live header was free.

**Fix.** An earlier mend had a crowded tree refuse authors that are not proven, and that attack no longer works. But a member could still have one header taken for each slot since F in which it is an author, and a made-up seed makes it one in all.
So `LiveHeaderBudget` now drops live blocks that cannot be executed and that no vote, mark or saved round needs (spec F10). It looks whenever the tree has grown by 4 MiB, and acts if they pass 8 MiB.
Each author keeps an equal share, nearest to execution first, so that a member displaces only its own blocks and those built on them. All that is dropped can be fetched again.

**Cost.** A node that catches up through a long stall, whose headers are large and have no marks, may fetch some twice.

**Not covered.** Blocks whose bodies did come are on disk until F passes them, and a restart holds all their headers again.

**Tests.** `LongStallTest.aMembersBareHeadersStayWithinTheBudgetAndDisplaceNobodyElses` and `aLongChainOfBareHeadersLosesItsTopAndKeepsWhatIsExecutedNext`.
