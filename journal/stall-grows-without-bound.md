# `stall-grows-without-bound` and `far-slots-grow-with-stall`: open

**Found by** reading and arithmetic: see [stall-fills-disk](stall-fills-disk.md) and [far-slots](far-slots.md). No mend was written for what is left.

**The head's chain.** While finality stands still and blocks are made, the chain grows by a header a slot, and a faulty author's may have 72 kB. Any of them may become final, so none can be dropped.
A hard bound therefore means that authors stop at some height above F. But a restarted key resumes only on a block that echoes its challenge (S2, S8), so a network that had reached that height could never end its stall.
We chose the growth. Keeping old headers on disk would bound the memory, and not the disk.

**Bodies above a missing one.** A member can have a body stored for each of its past slots, on a parent whose body it withholds. They count toward the budget only by their headers.
Counting them as filled blocks would also drop what a node has fetched ahead on a long fork, where two budgets together have already [hidden a fork once](long-split-never-heals.md). It needs a seat, and a long stall.

**Expected failures.** `LongStallTest.theHeadsChainStaysWithinTheBudget` and `aMembersBodiesAboveAMissingOneAreAsFewAsThoseThatLost`.
