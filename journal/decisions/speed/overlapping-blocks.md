# Overlapping blocks, and the trie with the replay

**Problem.** On 16 cores a node caught up only 1.2 times as fast as `25bae47e`, and kept under five cores busy. A block's trials began when its parent had a root, and the trie began when its last call had ended.

**The floor.** A full block costs about 200 ms of processor time, so 16 cores could take 80 a second. Its own thread works for 13 ms, which allows 75.

All runs here are of a real node on 10 million accounts, with every root checked. "Warm" is the second half of 600 to 1,000 blocks. Unless three figures are given, each is one run on cores set aside on a busy VM, where like runs differed by a tenth.

## Trying blocks that wait

A recording needs no trust, so a waiting block can be tried on any older state. That checks its signatures and fetches its rows. When its parent has a root, each key is walked again, since H5 needs the path, and a call runs again only if a value differs.
The engine did not change: it still asks for one block at a time. So the work that a faulty author can cause (F10) grows only by the trials of three more blocks, on other threads.

| Warm blocks a second (µs a transaction) | Without | With |
|---|---|---|
| 16 cores of a fresh VM, beside other runs, at `68f30bc3` | 16.9 (155), 18.6 (133), 17.8 (150) | 23.8 (180), 29.5 (155), 29.9 (157) |
| 4 cores of it, all of three blocks | 10.8 (159), 14.3 (128), 14.0 (130) | 12.6 (153), 15.6 (125), 15.1 (130), when the VM was less busy |
| 4 cores of it, the first 30% of one block | The same | 10.5 (174), 14.7 (129), 14.2 (135) |
| 4 cores of the busy VM, at `535103fb` | 21.6 (81) | 20.5 (93) for all, and 19.3 (95) for 30% |

The second pass costs 12 µs a transaction, and four cores were 85% full without it. **So it is on only from six cores.** We had expected a small share to fill the gap between blocks cheaply, and it did not. That design is in `68f30bc3`.

Not built: carrying a key's path over from the older state, where no block since has reshaped it. It would save about 5 µs, but a path is trusted, so a mistake there would be a wrong root.

## The trie in parts

The trie takes a block's writes in three parts: after 60% of its transactions, before `end`, and after it. All share one set of new rows, and a row that a later part replaces is never written, so the disk sees no difference.
It costs about 3 µs a transaction, for sorting and for hashing the upper branches again. So blocks under 512 transactions go in one part, and so do waiting blocks on under six cores. A rejection is still confirmed in one part.

| | One part | Three |
|---|---|---|
| Warm blocks a second, on 11 cores | 33.4 | 36.6 |
| On 16 cores of the fresh VM, at `68f30bc3` | 24.4, 31.4, 29.0 | 23.8, 29.5, 29.9 |
| A pooled block in the importer, on 4 cores, median, ms | About 24 | About 20, with the lanes' mend below |

That is less than the 5 ms of 30 that we expected, and in catching up it is within the noise. The 4 ms of the last row are shared with other changes.

## The smaller changes

| Change | By itself |
|---|---|
| **The hash's lanes sometimes never started.** With no profile of types, as when the compiler's queue is long, C2 boxes every vector, for good. A cast to the exact class needs no profile. `-XX:-UseTypeProfile` shows it every time | 4.4 µs a transaction, by profile, in the runs that it struck |
| Blocks stay decoded until they are executed, in order of arrival. The cache before chose by frequency of use, and even the newest block was often decoded again | 1.3 µs, by profile |
| A block's file is written and synced on a thread of its own | The one writer went from 14.6 ms a block, and two syncs, to 6.7 |
| The next block's trials begin when its parent has a root, and workers wake one another | Not timed alone |
| Half of the cores look ahead, and a quarter make second trials. It had been two thirds, and two threads a core | 36.6 to 38.1 blocks a second, on 11 cores |
| No lock in `RowLayout` | 1.8 µs, by profile, on 12 cores |
| The indexes take 15 blocks in one sorted run | 6.2 µs to between 5.3 and 6.0. We had expected 4 |
| The pool's validations fetch their cold rows together | Not timed |

## Writing less

- **Old bodies.** Deleting a range put a marker among the newest bodies, so each new table overlapped all others and was rewritten with them. Whole files now go, with no marker. In a model at a sixteenth of the size, a body was written 2.0 times where it had been 3.4, and the folder peaked at 1.3 times what is kept, where it had been 2.1. No import benchmark is long enough to see this.
- **Files of rows** are merged early only when 95% dead, not 80%. On 145 million accounts merging wrote 50 MB in the first 1,770 blocks, where it had written about 700. Much of that is only put off: by block 2,500 it wrote 0.28 kB a transaction, against 0.56 for the old rule at block 1,800. The bound on dead bytes did not change.

In that long run a transaction cost 3.8 kB while pacing: 2.2 for rows, 0.6 for RocksDB's compaction, 0.4 for bodies in logs, 0.35 for tables, 0.3 for merging. A fifth of the paced blocks were built as well as imported, and so written twice.
One compaction writes 250 MB, so a window of 72 blocks gives 3 kB or 5, by whether it holds one.

## Two figures that were the benchmarks'

- **The builds of a second.** The one that we caught took 19 ms, and began a second late, with half a block. The node was shedding load (N13), and then a backup waits for half a slot. We infer that a skip of the benchmark's clock looked like slow work. The wait was also charged to the next imports. Neither is now.
- **The steady rate** stopped at 9,500 on 4 cores and on 16, with two of them busy. One thread of the lab signed everything. `bin/steady-rate` now uses several streams.

## What is left

On 11 cores a block took about 22 ms, with 8.5 cores busy. Its own thread worked for 13: 2.6 to fetch recordings from other cores' caches, 3.2 to replay them, 1.4 to run calls again, 1.2 for `end`, and 1.4 to hash the events and finish the rows. Some 3 ms passed between two blocks, on the way through the consensus thread.

- One array for each recording would save about 1 ms of that, and a sixth of the collector's work, by our estimate. It was not built.
- While the row cache fills, the heap stays near the 70% at which marking starts, and each new slab can cause a pause: 64 of them, or 0.6 s, in one run. We changed no flag.
- At 25,000 transactions a second the collector pauses for 60 to 100 ms about once a second.
- **The requirement for 16 cores is still missed.** [In turns on a fresh VM](../../../docs/results/import.md) the node made 23 to 32 blocks a second, or 1.7 times what `25bae47e` did. Each transaction took about half as long again as on the VM that we profiled. We suspect virtual cores that share a real one, and a compiler that is still at work in so short a run, but showed neither.
