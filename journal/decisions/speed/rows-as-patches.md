# Most rows are written as patches

**Problem.** On 10 million accounts `25bae47e` wrote 5.7 kB for each transaction before pruning began, and 10.3 after. At 4,000 a second that is 3.5 TB a day.
A full block makes 10.5 MB of rows, of which about a twentieth differs from the rows that they replace: a balance, and a hash and a link at each level.

**Options.** Only the last was built. The others' figures are estimates from a block's counts: 3,600 changed keys, of which some 2,200 have not changed lately.

| | State's bytes for a transaction, before merging files | Against it |
|---|---|---|
| Write 16 blocks' rows as one, and execute them again after a crash | 2,600 | Cold keys share no rows, so only the upper branches are saved. A restart would execute up to 16 blocks on a cold JIT, at 0.3 to 0.5 s each, and the states in between, which N11 promises, would exist only in memory |
| The same, with a log of changes instead of executing | 2,800 | As above, but for the program's part of the time |
| Leave the hashes out of stored subtrees | 2,700 | Each read then hashes ten accounts, and the branches cost as before |
| A chain of patches, each on the one before | 900 | 4.5 reads for a row, one after another |
| **A patch with all changes since the row was last whole** | 1,600, and so it was | Two reads for a row that is not in memory |

**Choice.** A patch is a row like any other: it has a fresh id, never changes, and is durable before its block is final. So recovery, forks, archives and serving old states did not change, and a restart executes nothing.
The one new rule is about deleting. A row that a patch needs is left out of its block's list of replaced rows, and goes into the list of the block that ends the patches on it.
The store's model test holds the rows on disk to exactly those that some state needs, with their bases.

If a change adds d bytes to a patch and the row has S, writing it whole every n changes costs S/n + dn/2 each. That is least when the patch has reached √(2Sd), which is the rule.
A row whose length changes is written whole.

**Files had to merge.** A block's file now starts at about 2.7 MB, or half that on the fast preset. The old sweep shrank each file alone and then moved its last 256 KiB into RocksDB, where most rows would now have ended.
So the live rows of several files go into one of about 8 MB. Only an update with under 16 rows left goes into the database.

## Measured

The store alone, with changes drawn as the benchmark's traffic draws them, on 10 million accounts, 256 blocks of history and a sync for each block. Bytes that the process wrote for a transaction, and the folder's size. One run each; the three gave the same roots.

| Blocks | Whole rows | Patches, a quarter dead | Patches, and a GiB more dead (kept) |
|---|---|---|---|
| The first 400 or 500 | 5,270 | 1,520 | 1,580 |
| Up to 1,000 | 7,460 to 8,280; 4.7 GiB | 1,860 to 2,210; 3.2 GiB | 1,960; 3.3 GiB |
| 1,500 to 2,000 | | 2,700; 3.4 GiB | 2,100; 4.1 GiB |
| 2,500 to 3,000 | | 3,310; 3.5 GiB | 2,160; 4.8 GiB |
| 4,000 to 5,000, with a twelfth more accounts | | | 2,410 to 2,460; 5.3 GiB |

With blocks of 1,000, as on the fast preset, but only a quarter of its history, it wrote 1,670 at first and 2,320 by block 6,000.
A node also writes about 0.55 kB that is not state: each body twice, and two indexes with their compaction.

A process that made blocks and forks on small files was also killed 60 times, at random moments. After each, every kept state matched its hashes, and the disk held exactly the rows that they need. No power was cut.

**A wrong guess.** After 600 blocks it looked like 1.9 kB. But a fresh state has only whole rows, so first patches are small and there is little to merge, and the figure rose for thousands of blocks.
A short run flatters this design far more than it did the old one. Letting a further GiB be dead brought it back, in about as much disk as before, since history shrank from 2.7 GB to 0.8.
**That GiB does little for a state of 40 GB**, where we expect the middle column in the long run. That was not measured.

**Costs.**
- A cold row that is a patch takes two reads, one after the other. Batches fetch all the patches and then all the bases.
- Patches take room beside their bases, and a quarter of the files may be dead, where a fifth could.
- An earlier version cannot read patches. The folder's `FORMAT` changes before the first block's state is written, so that it refuses the folder in plain words.

**What is left**, by our count: the top four levels of branches, which nearly every block alters all over, are 0.4 kB; rows that gain or lose a key 0.4; lists of ids and tables 0.25.
Reaching 1 kB needs the upper branches to be written only now and then, and made again from the lower ones.

## The state's sync

Finality used to sync the state's database and then the chain's. A thread now does the first as soon as a block's rows are written, while the votes are under way, so finality waits for one sync where it waited for two.
It is a thread of its own so that a slow disk cannot hold up catching up. The order that F11 needs is the same, and `SyncOrderTest` still sees it. Its gain was not timed by itself.
