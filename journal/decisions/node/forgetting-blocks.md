# Old blocks go a span at a time, behind the states

**Problem.** States were pruned but blocks never were, so a node under full load grew by 2 TB a year.

**Choice.** A background thread forgets whole spans of 128 blocks, so every span that is left still has its justification (F11).
The default is 4,800 blocks: above the 4,096 that N11 demands, and eight hours, so a night's outage may need a join. A week would take 40 GB.

The order of the writes is the only hard part. States and blocks are in two databases, and the state's follows behind without syncing.
After a power cut it finishes its work by looking blocks up by number, and it discards a layer whose block it cannot find.
So before a span goes, the state's database is synced, and no block goes that it could still have a state for. That is one more sync in 128 blocks.

**Transactions by hash.** A plain index has random keys, and deleting from it means reading every old body again. Ours puts a span of 1,024 blocks before the hash.
A search reads one key in each of six spans, and an old span goes in one range deletion. The price is that a search costs more the further back it reaches,
so even an archive indexes only `kept_bodies` blocks. We did not build the plain index to compare.

**"Must join" is a guess.** No message says what a peer has forgotten. The node says it when its head has stood still for 30 s while most peers are over 4,096 blocks ahead.
It misses a smaller gap, which happens if every peer has itself joined lately.

**Row files** are capped at 16,384, beyond which the smallest move into RocksDB. Merging them would be cheaper, but a file can hold only one update's rows.

**What we saw.** With the store alone, 14,000 blocks of 2,000 transactions and no changes of state (an early experiment, one run): the chain's database grew to 2.3 GB
by block 5,000. Sampled every 1,000 blocks from there, it held 2.1 to 2.5 GB, but once 3.2, in 34 to 48 files. We put that peak down to a compaction, without having looked.
A whole node has not yet been run for that long.

## A small disk

Blocks later came to stay while 64 GiB were free, and the last 20 GiB however full the disk was. At 4,000 payments a second those take six hours, so a disk of 20 GB filled on its first day.

| Option | Verdict |
|---|---|
| A default for `history_gib` | No number suits both a disk of 20 GB and one of 2 TB, and a low one would delete what upgraded nodes hold |
| **Let those 20 GiB take at most half of the room that there is for them** | Chosen. On a disk of over 40 GB it changes nothing |

The blocks that N11 demands still stay, whatever the disk: about 4.5 GB on the fast preset at that rate.
The code that chooses what to forget also warns, once, at three quarters of the room, so no block can go before the warning. `HistoryRoomTest` plays two weeks on disks of 10 GiB to 1,000.

**On a real file system** of 12 GiB in memory, the store alone took 36,000 blocks of 1,600 payments, with a node's default limits and both indexes. That is four hours of the fast preset.
It warned at block 13,248, first forgot at 17,728, and from then on left between 5.4 and 5.9 GiB free, through compactions too. Its states did not change, and it had no events, so a whole node has still not been run for that long.

## On real files

`HistoryRoomTest` checks only the arithmetic. So `SmallDiskTest` gives a real store, with no limit on its history, blocks of twice the size of a disk of 512 MiB, whose free room is that size less the store's folder.
In one run of four times the size, the folder levelled off at about 255 MiB and peaked at 266. The warning came at block 5,888, and the first block went after 7,808. No whole node was run on a small disk.

Our first form had a disk of 160 MiB and small transactions, and the folder grew steadily to 158 MiB. One table had reached 59 MB, about the size of all the index's entries.
An index is forgotten in spans of 128 MiB, and that test never ended one. So the two indexes may take some hundreds of MiB beyond the blocks' share, which matters only on a disk of about a GiB. We inferred that from the sizes, and did not read the table.
