# `stall-grows-without-bound`, in Ordo

**Found by** reading, after [`stall-fills-disk`](stall-fills-disk.md). **It is open, and no cure was built.** Three things grow while F stands still:

| What | Why it was left |
|---|---|
| The head's chain, by an empty block a slot | A key that comes back needs a fresh block (S8), so authors must go on |
| Two forks for each faulty author, and one for each peer | Until finality returns, a long honest fork looks just the same, and [must be followed](../open/long-split-never-heals.md) |
| The blocks that had lost at a start, about 64 each time | Only memory says which pages are theirs. Their children's older states may use those pages too, and a mistake would delete part of a final state |

**Test.** `losers.test.ts`, "a block that has lost can be dropped after a restart too", is expected to fail.
