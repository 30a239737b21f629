# Ordo's import time is LevelDB's compaction

Ordo's first run of 2,000-transfer blocks over a million accounts took a median of 1,306 ms on one core,
against a target of under a second. In a profile, reads from LevelDB took a third of the time and
signatures a sixth. LevelDB's compaction thread used over a third of the core: trie entries are keyed by
hash, so every flushed write buffer overlaps the whole database.

The same 30 blocks, one run each, each pinned to a core of a VM that other jobs were saturating:

| Setting | Median, ms | Worst, ms | Compaction CPU, s | Peak RSS, MB |
|---|---|---|---|---|
| 16 MiB write buffer | 1,366 | 2,335 | 13.0 | 574 |
| The same, with a 32 MiB young generation in V8 | 1,317 | 2,380 | 13.0 | 592 |
| The same, with 1 s between blocks | 1,192 | 2,381 | 12.8 | 556 |
| The same, with 32 MiB table files | 785 | 2,795 | 11.1 | 745 |
| 4 MB write buffer | 1,595 | 2,433 | 18.9 | 573 |
| **50 MB write buffer** | 709 | 1,224 | 4.9 | 595 |

The large buffer was kept. Garbage collection was a wrong guess. No setting met the 400 MB target:
LevelDB maps its tables, and about 300 MB of mapped pages count as resident. An append-only file of
entries addressed by offset would avoid both compaction and mapping, but was not built, since Ordo is
meant to be the plain hash-keyed design.

The execution vectors found one bug in Ordo on their first run: a call's output was added to the
arguments of its last traced host function.

## A second try at 400 MB

A count showed 23,000 reads a block. The node cache was a little smaller than one block's paths, so
hashing read them again. LevelDB cannot be told not to map its tables, but it can be told to keep only
64 open. The same 30 blocks, one run each on one core of a shared VM, after a compaction at the end of
loading genesis:

| Open tables | Node cache, MB | Median, ms | Worst, ms | Peak RSS, MB | Mapped at the end, MB |
|---|---|---|---|---|---|
| All | 16 | 769 | 1,589 | 607 | 306 |
| **All** | **32** | 694 | 1,400 | 615 | 306 |
| 64 | 16 | 1,227 | 2,223 | 383 | 62 |
| 64 | 32 | 932 | 1,686 | 403 | 63 |

No row meets both targets. Closing tables costs a third more time and frees nothing: the same pages
stay in the kernel's cache, and are only no longer counted. So the target stays missed. Checking each
entry against its hash, [added later](ordo-review.md), took the chosen row from 694 to 769 ms.

## A third try, with distinct balances

The benchmark's accounts had all shared one value. With distinct balances the database is 296 MB, and the
peak is about 760 MB. The rows below are from a trial script over the same 30 blocks, each run on one core
of a VM with a load average of 25 to 40, so times within 20% of each other say little. "Tight heap" is V8's
`--heap-growing-percent` at 30 to 60.

| Design | Runs | Median, ms | Peak RSS, MB | Own at the end, MB |
|---|---|---|---|---|
| **Hash keys, all tables open** | 3 | 860 to 1,047 | 749 to 767 | 298 to 312 |
| Hash keys, 64 tables open, tight heap | 1 | 1,684 | 339 | 229 |
| Keys that start with the entry's place in the trie, 96 tables open, tight heap (`0c1584f`) | 3 | 1,145 to 1,176 | 317 to 326 | 210 to 218 |
| Entries in an append-only file, with their offsets in LevelDB | 1 | 650 | 469 | 252 |
| The same, tight heap | 2 | 1,045 and 1,057 | 373 and 380 | 169 and 186 |

Keys by place put the end of a path in one table, which wins back most of the cost of closing tables, but
not all. That design meets the memory target by moving the median past the time target, and three quarters
of what it saves is still in the kernel's cache. It was undone. The append-only file is the most promising,
since compaction fell from 6 s to 2 or 3 s. It was only a sketch, never committed, with no syncs. It adds a second
file to the order of durable writes, which would need the power-cut tests again.
