# Earlier results of importing and serving

These are figures of older commits, as they were written at the time. [The results](../../docs/results/import.md) have the present ones, and the method.

```
bin/lab bench import --accounts 10000000 --blocks 470 --paced 72 --interval-millis 500 --fork-depth 1 --costly 0 --program-of 25bae47e --dir DIR
```

Adding `--commit 25bae47e` times the old node on the same blocks. Half of the senders use sr25519, and all settings are the defaults.

## On 10 million accounts

Three runs of each, in turn, on a fresh VM of 32 cores. The runs on 4 and on 16 cores, the long chain and the join shared it, which slowed them all.
The old node's first imports ran out of time while the host was busy, and its second on 16 cores did not start, so it has two figures, or one. A p99 is the worst of about 25 blocks.

| | `25bae47e` | `686a0cda` | Ratio of medians | Must | Met |
|---|---|---|---|---|---|
| Pooled, p99, ms | 75, 116 | 60, 63, 46 | 0.62 | 0.58 | No |
| Its median | 60, 72 | 42, 40, 35 | 0.60 | | |
| Never seen, p99, ms | 221, 385 | 123, 113, 100 | 0.37 | 0.57 | Yes, but against two poor runs |
| Its median | 131, 142 | 91, 88, 74 | 0.64 | | |
| Processor time in catching up, warm, µs a transaction | 233, 243 | 128, 132, 128 | 0.54 | 0.52 | No |
| The same from a cold start | 273, 280 | 174, 162, 185 | 0.63 | | |
| Catch-up, warm, blocks a second | 7.8, 7.5 | 13.5, 13.4, 13.7 | 1.76 | 2 | No |
| The same from a cold start | 6.6, 6.4 | 10.1, 11.1, 9.8 | 1.55 | | |
| Catch-up on 16 cores, warm | 14.9 | 14.1, 17.6, 17.6 | 1.18 | 2.7 | No |
| Written for a transaction while pacing and pruning, kB | 8.2, 8.0 | 3.16, 3.14, 3.16 | 0.39 | 3 kB | No |
| The same over the whole run | 6.2, 6.2 | 2.26 in each | 0.37 | 3 kB | Yes |
| Processor time for a pooled block, with the pool's work, ms | 750, 820 | 510, 520, 410 | 0.65 | | |
| Building, median (worst), ms | 73 (107), 89 (1,044) | 53 (65), 43 (1,028), 41 (78) | 0.54 | | |
| Start after kill -9, s | 2.6, 3.2 | 3.8, 3.0, 2.7 | 1.05 | | |
| A second start | 1.5, 1.8 | 2.5, 2.0, 1.8 | 1.19 | | |
| Peak memory with the page cache, GiB | 7.8, 7.5 | 7.1, 7.2, 7.1 | | 8 | Yes |
| 8,000 blocks of 5 transactions, from cold, blocks a second | 236, 214 | 313, 346, 288 | 1.39 | | |
| Joining 2 million accounts, with a kill, s | 15.2, 15.1, 15.0 | 11.8, 13.0, 11.2 | 0.78 | | |

We did not trace the slower starts, or the two builds of a second. Ordo confirmed every root.

Single runs on cores set aside on the shared VM were quicker, and did not take turns. There `25bae47e` caught up at 8.9 blocks a second for 200 µs.
Code from half an hour before `686a0cda`, under a profiler, made 17.9 for 91 µs, and about 29 on 16 cores. We do not know why 16 cores gave so much less on the fresh VM.

**What limits it**, from those profiles:

- **4 cores.** Of about 100 µs, signatures take 18, lookups 15, the trie's update 13, the import thread 11, writing 8, and the indexes 7. Lookups and the update mostly wait for memory.
- **16 cores.** A block takes 30 ms and keeps under five cores busy. The import thread works for 13 of them, and otherwise waits for the first trials and for the trie. The next block starts only when this one has its root.
- **A pooled block** spends 18 ms in the importer, and 12 on the wire, the consensus thread and RPC. The collector pauses for 10 to 32 ms every 4 s.
- **Writing** rises for thousands of blocks after a fresh start. With the store alone it reached 2.4 kB, to which a node adds 0.55: see [the journal](../decisions/speed/rows-as-patches.md). The journal of payments that clients submit is not counted.

[Another entry](../decisions/speed/updating-rows-in-place.md) has what each change to the trie and the store gained.

## On 40 GB

These runs are of the first version, with only Ed25519 senders and with direct reads.

```
bin/lab bench import --accounts 145000000 --blocks 2520 --paced 600 --deep-keys 4400 --use-up-state --direct-reads --dir DIR
```

It takes about 10 minutes to make the state and the blocks, and 18 to measure, and we advise 45 GB of free disk.

145 million accounts and 5.8 million stored items: 42.1 GB as Ordo would store them. 2,520 blocks, or 5.04 million transactions. These are all the long runs made
of the real node, the latest first, on 4 cores set aside on a shared 32-core AMD EPYC VM. The earlier three differ little in their code, and lack the latest's
[compiler flags](../decisions/node/starting-together.md). One stopped after its chain, on a bug in the benchmark.

| | Must | Aim | `32e02e6` | `b45dd3e` | `bcb5676` | `23b1be0` | Aim met |
|---|---|---|---|---|---|---|---|
| Import p99, pooled, ms | 250 | 50 | **73** | 58 | 54 | 65 | No |
| Import p99, never seen, ms | 500 | 150 | **111** | 125 | 101 | 100 | Yes |
| Catch-up, blocks a second | 4 | 10 | **10.8** | 10.1 | 11.2 | 9.9 | In 3 of 4 |
| Building a full block, p99, ms | 300 | 100 | **68** | 64 | 85 | 74 | Yes |
| Costliest valid block, ms | 2,000 | 500 | **742** | 739 | – | 750 | No |
| First block after a restart, ms | 2,000 | 500 | **575** | 485 | – | 505 | In 1 of 3 |
| First block after an upgrade, ms | 2,000 | 500 | **340** | 234 | – | 117 | Yes |
| Switching to a fork 64 deep, ms | 1,000 | 100 | **17** | 11 | – | 11 | Yes |
| Process start to importing after kill -9, s | 15 | 3 | **2.5** | 2.6 | – | 2.4 | Yes |
| Finalized read p99, ms | 50 | 5 | **6.8** | 7.1 | 6.2 | 6.8 | No |
| The VM's load | | | 2–16 | 1–21 | 1–11 | 1–14 | |

| Over those runs, in ms | Median | Worst of all |
|---|---|---|
| Pooled | 34 to 36 | 68 to 78 |
| Never seen | 72 to 87 | 112 to 134 |
| Building | 34 to 37 | 69 to 87 |
| A read | 0.8 | 42 to 57 |

- Each p99 of blocks is of about 200, and that of reads is of 120,000. While catching up, reads had a p99 of 26 to 33 ms.
- The first block after a restart comes at once, into a cold JVM and a cold cache. Given 3 s first, it took 216 to 300 ms.
- A fork switch ends when a client has read the new head. The pool takes back the old fork's 128,000 transactions behind that, and its size settled after 1.1 to 1.8 s.
- Ordo confirmed every root from a witness. Every tenth read was checked against a proof.
- **Short runs were worse**, being mostly a cold JIT, and some shared the disk with a large join. Four at `95402c1` to `b45dd3e` caught up at 6.1 to 8.4 blocks a second. At worst they had a
  pooled block of 137 ms, a never-seen one of 186, a read p99 of 18, a start of 4.4 s and a first block of 830 ms. Two had a build of over 550 ms, which
  [was the benchmark's fault](../decisions/node/measuring-the-real-node.md#a-stall-that-was-the-benchmarks).

| The costliest blocks, of [15 kinds](../decisions/execution/replaying-calls.md#blocks-made-to-spoil-it) | Worse of two, ms |
|---|---|
| 4,400 puts, each under 448 branches | 404 to 750 |
| Each sender funded by the last, with one cold payment | 506 to 739 |
| The same, with 15 payments too small to open an account | 424 to 742 |
| Loops, which the JIT meets for the first time | 90 to 623 |
| Signatures that only ZIP-215 accepts | 292 to 475 |
| Batches of 16 cold transfers, from unrelated senders | 153 to 264 |

| Memory and disk | |
|---|---|
| Peak memory, with the page cache | 6.8 to 7.1 GB, of which 1.1 is page cache. Rows bypass it; bodies and logs do not |
| Collector's pauses while pacing (`b45dd3e`) | One in 5 s: median 11 ms, worst 25 |
| Database at block 0, 300, 600, 1,200, 1,800, 2,100, 2,400 (`bcb5676`) | 26.5, 30.1, 33.3, 34.3, 34.9, 32.1, 32.0 GB |
| Read from disk, a block | 39 MB, of which about 3,500 rows for lookups, and the rest for rewriting files |
| Written to disk, a block | 24 to 25 MB, for 13.7 MB of new rows |

The database grows until it holds 256 finalized states and a fifth of its row files is dead. After that it grows only with the state, and by the bodies, which are kept:
0.33 MB a full block. While catching up it finalizes only every 128 blocks (F11), and so holds about 3 GB more.

**What limits it.** Catching up nearly fills the four cores. In a profile from before `006f6a6`, signatures took a fifth, the trie an eighth, and reads a tenth.
In one run, three of the four slowest pooled blocks met a collector's pause, but five others over 50 ms did not, and we do not know why. The collectors that do not pause [cost more than that](../decisions/node/row-files.md#the-cache-and-the-collector). We believe, but did not show, that slow reads wait for a core or the disk while a block
has both. By our count the costliest blocks are 2 million nodes to hash, or some 3,500 reads of the disk that must follow one another. [The journal](../decisions/execution/replaying-calls.md) has the profiles.

## Since stake: default settings, a wrong root, and 8,000 transactions a second

The long runs above are older than stake and the toll on depth, and have not been repeated. These are short runs on a million accounts, three of each version in turn, on a fresh VM of 32 cores.
"Before" is `6cb7a83`, and "after" adds `844a155` and `770af9f`; both were measured before a rebase. The two commands ran side by side, which kept the VM busy, and the JIT was still cold,
so compare the columns with each other and not with the tables above. The first "before" run of the import gave no figures: it also had to make the state, and ran out of time.

```
bin/lab bench import --blocks 80 --paced 36 --interval-millis 700 --fork-depth 4 --costly 0
bin/lab run lab/scenarios/high-rate.toml --set groups.validator.count=4 --set 'groups.validator.cores="8-23"' \
  --set 'run.duration="9 slots"' --set 'run.drain="2 slots"' --set 'streams.everyday.from="2 slots"' \
  --set streams.warm.rate=3000 --set 'streams.warm.until="2 slots"'
```

| | Before | After | Must, on 40 GB | Met |
|---|---|---|---|---|
| A valid block behind one with a wrong root, its own import included, worse of two, ms | 980, 700 | 363, 274, 306 | A delay of 300 | On this state: the import alone is about 115 |
| Pooled, slowest of about 12, ms | 107, 70 | 97, 87, 76 | 55 | No |
| Never seen, slowest of about 12, ms | 158, 131 | 145, 130, 154 | 95 | No |
| Processor time for a pooled block, with the pool's work, median, ms | 830, 730 | 770, 690, 740 | 450 | No |
| The same for a block never seen | 540, 460 | 490, 440, 480 | 450 | In 1 of 3 |
| Catch-up on 44 blocks from a cold start, blocks a second | 6.7, 6.9 | 5.8, 6.5, 6.5 | 14 | No |
| Transactions a second in blocks 4 to 8, with 8,000 asked for | 5,040, 5,010, 4,430 | 5,740, 6,370, 7,330 | 8,000 | No |
| Their latency, p99, s | Lost, 22.8, lost | 19.5, 16.3, 12.2 | 9 | No |

Only the first row and the last two were meant to change. Processor time is all that the node used from one block to the next, with its compiler and 200 reads a second.
The network had four nodes that shared 16 cores, not 20. The lab did not keep up either: it sent 314,000 to 350,000 transactions in five of the runs, and 265,000 in one, of the 372,000 planned.
"Lost" is not finalized within the two slots of draining. The history checker was left out of these runs, since it takes over a minute at this size. It passed a later run of three blocks of 24,000 on two nodes.

**What limited the rate then** was the builder's one thread, which has a sixth of a slot for 48,000 transactions, or 21 µs each. It ran out of time 13 or 14 times in each run, backups' builds included.
[The journal](../decisions/execution/large-blocks.md) has its profile. Block n+1 still starts only when n has its root, and a fork that was never seen has not been timed again.

## By size and cores

![Time for a block by accounts and cores](import-scaling.svg)

`--accounts N --cores C --blocks 162 --paced 12`: the median, in ms, of blocks 101 to 150 of catching up. The smaller states are three runs each on a fresh VM, with the three core counts side by side.
The largest is on the shared VM, at a load of about 10.

| Accounts | Commit | 1 core | 4 cores | 16 cores | On disk | Read and written, a block |
|---|---|---|---|---|---|---|
| 1 million | `5609b53` | 226 to 243 | 67 to 75 | 52 to 56 | 0.18 GB | 5.4 and 7.4 MB |
| 10 million | `bcb5676` | 249 to 271 | 71 to 93 | 62 to 67 | 1.77 GB | 13.3 and 10.0 MB |
| 145 million | `b45dd3e` | 366 | 84 | 79 | 26.5 GB | |

## Beside the baseline, Ordo and smoldot

The same 100 blocks on a million accounts and 4 cores, three runs each, on the shared VM at a load of 16 to 92. The first four rows took turns, and the last was run later.
Each cell is the range of the medians, and then the worst block of all, in ms. `--client ordo` and `--client smoldot` run those two.

| | Pooled | Never seen | Building | First 25 blocks, a second | Leaves out |
|---|---|---|---|---|---|
| The baseline, `ee6addc` | 79 to 107 (210) | 112 to 155 (305) | 152 to 272 (572) | 2.5 to 3.5 | Peers, the pool and RPC |
| Ordo | | 599 to 756 (1,201) | | 1.4 to 1.8 | The same, and direct reads |
| smoldot | | 4,258 to 4,812 (9,050) | | 0.2 | Fuel, the trie and the disk |
| Kestrel, `982d157` | 53 to 61 (109) | 98 to 107 (199) | 52 to 63 (107) | 4.2 to 4.9 | |
| **Kestrel, `b45dd3e`** | 37 to 52 (112) | 81 to 96 (186) | 35 to 44 (101) | 4.8 to 5.8 | |

Kestrel's times include 9 to 27 ms of wire and RPC that the others are spared. This smoldot is itself compiled to WebAssembly, and asks JavaScript for each key, so its row says little about a native one.
On 10 million accounts and a VM of its own, `f34089c` took 66 to 69 ms for a pooled block, against the baseline's 129 to 135, and [the journal](../decisions/execution/replaying-calls.md#before-and-after) goes on from there.
On 145 million the baseline imported 12 blocks in 15 s, on a busy VM, and was stopped because compaction was filling the disk.

## Two layouts

`--accounts 10000000 --blocks 162 --paced 45 --memory-mb 1800`, which scales the row cache to 140 MB; `--row-bytes 0` for the second. Three runs each at `f34089c`, on a VM that ran only these, before the benchmark measured the whole node.

| | A subtree to a row (kept) | A node to a row |
|---|---|---|
| Catch-up from a cold start, blocks a second | 4.9 to 5.2 | 4.2 to 4.4 |
| Never seen: medians (worst), ms | 103 to 124 (168) | 139 to 150 (171) |
| Pooled | 61 to 63 (98) | 58 to 67 (91) |
| Rows read, a block | 4,500 | 7,570 |
| Read and written, a block | 23.6 and 10.0 MB | 33.9 and 7.1 MB |
| On disk at the start | 1.77 GB | 1.89 GB |

## Joining

`bin/lab bench join --accounts 145000000`, once each at `4bd7f22` and `dc93ba9`, with a `kill -9` on the way: 298 s from two peers and 247 s from four. That is 105 and 126 MB/s as received, or
83 and 100 of bare keys and values, against an aim of 100. Peak memory was 2.3 GB. [The journal](../decisions/node/joining.md) has the rest.

## Serving 500 indexers

```sh
bin/lab bench rpc --seconds 30                      # new: 56c3d6d, built before its last rebase
bin/lab bench rpc --seconds 30 --checkout ../first  # old: a built checkout of 96f1a63
```

The two ran alternately, three times each, on a shared VM of 32 AMD EPYC cores at a load of 50 to 130. Other work strayed onto the node's cores, most of all at the end of the first new run and in the second old one.

| | Old | New | Must | Aim |
|---|---|---|---|---|
| Others' reads beside the indexers, p99, ms | 1,181; 1,144; 891 | **9.9; 6.7; 11.3** | 20 | 5 |
| An indexer has the block and its events, p99, ms | 1,327; 1,410; 1,091 | 378; 280; 313 | | |
| Most reads answered a second, in thousands | 78; 86; 86 | **289; 442; 498** | 200 | 400 |
| Reads' p99 at 100,000 a second, ms | fell behind | 19; 6; 17 | | |
| at 200,000 | fell behind | 587; 29; 15 | | |
| at 400,000 | fell behind | fell behind; 823; 224 | | |
| Peak memory, GB | 2.0; 2.1; 1.8 | 1.5; 1.5; 1.3 | | |

"Fell behind" means that over 1% of the reads had no answer a second after the last was due. The most answered is the rate under overload, when a queue is growing.
The first new run did not quite keep up with 200,000 a second: it answered 181,000.
