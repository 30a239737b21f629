# A full block's rows get a file of their own

Since this was written, most rows have become [patches](../speed/rows-as-patches.md), and files are merged.

**Problem.** The first store (ee6addc) kept every row in RocksDB, which did well enough on 10 million accounts. On 145 million
(22 GB of tables) it could not be measured at all:

- The process that made the benchmark's blocks had written 47 GB by block 164, of which the load was about 22, and its compaction
  threads had used 142 s of processor time. It had slowed from over 2 blocks a second to one in 3 s.
- A measured node, started beside it, imported 12 blocks in its first 15 s. We stopped both because the disk was filling.

The cause is deleting. New rows have ascending numbers, so they never need merging. But the rows that ageing or pruning deletes lie all over the
state, so a batch of tombstones overlaps every table, and compaction rewrites them all.

**Options.**

| | |
|---|---|
| Tune compaction | Not tried. Any setting still trades dead space against rewriting tables that are nearly all alive. |
| RocksDB's blob files | Not tried. They are cleaned by age, and our oldest rows are the most alive. |
| Fixed slots with free lists | Not tried. A block becomes thousands of scattered writes, and a number can come to mean another row. |
| **A file for each large update, rewritten when it is the most dead** | Kept (922e950). |

**Choice.** Rows never change and are found by number, so they need no sorting, only a table of offsets, which fits in memory
(8 bytes a row). A row is then one read, with its own checksum. RocksDB still says which files exist and which rows are dead, so
there is one atomic write for each decision and no new log to recover. Updates under 1 MiB, and the last 256 KiB of a file, stay
in RocksDB, so a quiet chain makes no files and a busy one a bounded number.

Files are rewritten, most dead first, until at most a fifth of all their bytes is dead. That paces itself: a sweep does only the
work that its own garbage calls for. With it, 2,520 blocks were made on the large state in 8.4 minutes.

Importing them wrote 26 MB a block, for 12.7 MB of new rows, and the database stayed between 31.8 and 32.3 GB for the last 1,300.

**Costs.** The state takes 26.5 GB, not 22, because only words of zeros are left out, where RocksDB used LZ4. Up to a fifth of
the files is dead. And it is some 750 lines of our own that must never lose a row: the store's model test runs with every update
in a file, and with a mixture. The first 150 power cuts said little about them, since that load's updates were too small to get files. So the scenario
was run again with eight times the load on a million accounts, where files are written and rewritten throughout: 130 cuts, and no violation (`1fb2378`).

**A wrong guess.** We expected most of a read's 45 µs to be RocksDB's. A read now takes 24 to 36 µs of processor time, nearly all in the kernel:
switching threads, and ringing the virtual disk. That was a quarter of catching up, until reads went [in batches](../execution/replaying-calls.md).

## The cache and the collector

The first cache was a hash map with four objects for each row, and collection took 42 ms of processor time a block. Rows now lie in
a ring of large arrays, found through one array of longs, and are read in place. The trie's upper branches may keep half of it.

Flags, on 145 million accounts and 4 cores, 330 blocks, one run each, two at a time on a VM at a load of 40 to 160:

| | Pauses, median and worst of the last 40, ms | Processor time, ms a block |
|---|---|---|
| G1 as it comes, with huge pages | 17, 138 | 575 |
| The same, promoting after one collection, a 15 ms goal, less inlining | 11, 31 | 600 |
| The same, promoting after one collection, a fixed heap | 24, 85 | 573 |
| ZGC, with huge pages | not recorded | 609 |
| Promoting after one collection, young objects in a tenth of the heap | 13, 29 | 564 |
| **The same, in a fifth** | **9, 34** | **507** |

The processor times differ by no more than the noise. ZGC did as well, but a default collector cannot be overridden by naming another, as small test nodes do.
All but the first row also stop the JIT from inlining recursion, which with two other limits saved 1 to 4% of a short run.

On 10 million accounts, on a VM of their own (three runs each), the parallel collector gave reads a p99 of 69 to 104 ms, against
9 to 36 for G1, and huge pages, a fixed heap and less inlining each moved the processor time by about as much as the noise.

**A second look** (145 million accounts, 330 blocks, one run each, at a load of 25 to 51), since a pause is what makes a pooled block slow:

| | Processor, ms a block | Pooled median, ms | Read p99, ms |
|---|---|---|---|
| G1 | 578 | 42 | 12.5 |
| Generational Shenandoah | 675 | 49 | 7.3 |
| ZGC | 687 | 56 | 8.8 |

The collectors without pauses left the usual block no room under the aim of 50 ms, so G1 stayed, with less to do:

- A dropped slab was still named by a dead wrapper object, so G1 could free it only after marking the whole heap, which it then did without end. A slab now holds
  its own number, and goes at the next young collection. Marking starts at 70% of the heap: in a long run's last ten minutes it ran to its end once.
- Promoting at once, with no survivor space, changed nothing.
- Rows made together now have neighbouring slots in the cache's index. We did not time that alone.

**Huge pages do matter**, which we had put down as noise on a smaller state. Blocks 150 to 420, alternately: 276 and 350 ms of processor time a block with them, and 336 and 387 without.
`kestrel run` asks for them where Linux offers them only on request.
