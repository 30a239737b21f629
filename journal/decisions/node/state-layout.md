# The state is numbered rows that never change

**Problem.** A 40 GB state must be read and rewritten on 4 cores and 8 GB. On the same rows a node
must also serve forks, 2,000 unfinalized blocks, and proofs at 256 finalized ones. An early
experiment put a synthetic full block at 301 ms with nodes keyed by hash and 154 ms keyed by path,
half or more of it in reads. So the plan was flat values, path-keyed nodes and a layer for each block.

**Why the plan was dropped.** This was reasoning; that layout was never built. A path-keyed row is
overwritten, so forks need an overlay, a stall needs that overlay to spill, and history needs an undo
log, each with its own way to give a reader another block's value. And flat values save no reads for
a key that is written, as nearly all are: its path must be fetched anyway.

**Choice.** A row is written once under a fresh number, and its parent holds that number beside the
hash. A state is the number of its top row, so forks, spilling and history are one mechanism, and a
slow reader finds a row missing, never changed. Hashes would not do as keys: two blocks can make the
same node, which then needs a reference count. A subtree of up to 3,072 bytes shares one row with its
values, so reading a key also fetches all that writing it needs. Rows keep their children's hashes,
so no untouched node is hashed again.

**Measured**, against the same code with one node to a row (a leaf still holds its value):

    bin/lab bench import --accounts 10000000 --blocks 60 --row-bytes 3072    # and 0

| 10 million accounts (2.9 GB as hash-keyed nodes), from a cold start | Subtree rows | Node rows |
|---|---|---|
| Rows read from disk, a block | 3,889 | 7,531 |
| Disk bytes read, a block | 15.0 MB | 27.2 MB |
| Row bytes made, a block | 10.5 MB | 6.0 MB |
| Disk bytes written, a block | 19.1 MB | 12.0 MB |
| On disk at the start | 1.54 GB | 1.59 GB |
| Process CPU, a block, JIT included | 884 ms | 1,206 ms |
| Unseen import, p50 / worst of 15 | 340 / 553 ms | 761 / 1,006 ms |

One run each, on a 32-core VM whose load average from other work was about 100 for the first and 140
for the second. Trust the counts, and not the times. Memory was not scaled down, and 60 blocks are
too few to reach pruning or steady compaction.

Subtree rows halve the reads and write 75% more row bytes. We take that trade because a block waits
for its reads, which a profile put at about 45 µs of CPU each, and its writes go behind.

**Measured again** (f34089c), on a quiet VM with memory scaled down, the gap is smaller: 4.9 to 5.2 blocks a second
against 4.2 to 4.4. See [the table](../../runs/earlier-import-results.md#two-layouts). By then rows had moved to [files](row-files.md),
and the cache below had been replaced.

**Costs.**
- History keeps whole rows: 256 full blocks hold about 2.7 GB, and an archive grows by every row made.
- A read walks from the top. Where the level above the subtree rows is not cached, it takes two
  disk reads, one after the other. By calculation that level is about 700 MB at 145 million accounts.
- Rows split as a subtree grows, and are not joined again when it shrinks.

**Two smaller choices, neither measured.** Blocks and states are separate databases, so that the sync
before a vote does not cover megabytes of rows. The row cache is a clock of our own and not Caffeine,
which admits by frequency: a row warmed by the pool has been asked for once, and a busy row gets a new
number in every block.
