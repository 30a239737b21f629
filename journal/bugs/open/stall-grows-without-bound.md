# `stall-grows-without-bound`, which is open, and `far-slots-grow-with-stall`

**Found by** reading and arithmetic: see [stall-fills-disk](../fixed/stall-fills-disk.md) and [far-slots](../../decisions/node/far-slots.md).

**The head's chain.** While finality stands still and blocks are made, the chain grows by a header a slot, and a faulty author's may have 72 kB. Any of them may become final, so none can be dropped.
A hard bound therefore means that authors stop at some height above F. But a restarted key resumes only on a block that echoes its challenge (S2, S8), so a network that had reached that height could never end its stall.
We chose the growth. Keeping old headers on disk would bound the memory, and not the disk.

The expected failure is `LongStallTest.theHeadsChainStaysWithinTheBudget`.

## Bodies that never become valid: mended

**Cause.** A member could have a body stored for each of its past slots, on a parent whose body it withholds, or in a block that is rejected. Those counted toward the budget only by their headers. In the tests all 400 of each kind were kept.

**Fix.** While two bodies of one number wait to be executed, a third is fetched only once its parent is valid, or it is backed (N6). No chain depends on fetching ahead, so this keeps a node from none.
And a rejected block with transactions weighs as much in the budget as a valid one that lost.

| Option | Why not |
|---|---|
| Count the bodies that wait as filled blocks | It would drop what a node has fetched ahead on a long fork, where two budgets together have already [hidden a fork once](long-split-never-heals.md) |
| One limit for all that wait | New blocks pile up above a node that is changing forks, and would slow it with no attacker |
| A limit for each author | 199 authors would have 199 of them |

**Cost.** The bound is loose: two bodies at each of the 2,048 numbers above F. A member that fills it makes a node fetch one body for each round trip, until the blocks are backed or the stall ends.

**Tests.** `LongStallTest.aMembersBodiesAboveAMissingOneAreAsFewAsThoseThatLost` and the two after it. The first now gives the node only the bodies that it wants, as `BlockIntake` does. No real node was attacked so.
