# Importing full blocks, beside `25bae47e`

On 4 cores a real `kestrel run` catches up about twice as fast as `25bae47e` did, for half the processor time and about a third of the writing. Most requirements are met or missed by less than the noise. **Sixteen cores miss theirs by far.**

## On 10 million accounts

```
bin/lab bench import --accounts 10000000 --blocks 470 --paced 72 --interval-millis 500 --fork-depth 0 --costly 0 --program-of 25bae47e --dir DIR
```

Adding `--commit 25bae47e` times the old node on the same blocks. For 16 cores we gave `--cores 16 --blocks 640 --paced 4`, and took the times from the node's log.
Three runs of each took turns, alone on a fresh VM, with default settings and no start-up cache. We ended each before the kill. A p99 is the worst of about 25 blocks.

| | `25bae47e` | `9da992f4` | Ratio of medians | Must | Met |
|---|---|---|---|---|---|
| Pooled, p99, ms | 95, 246, 79 | **109**, 53, 55 | 0.58 | 0.58 | Barely |
| Its median | 63, 105, 58 | 49, 37, 35 | 0.59 | | |
| Never seen, p99, ms | 159, 229, 146 | 126, 92, 91 | 0.58 | 0.57 | No, barely |
| Its median | 134, 179, 122 | 87, 77, 74 | 0.57 | | |
| Processor time in catching up, warm, µs a transaction | 224, 211, 208 | 99, 109, 106 | 0.50 | 0.52 | Yes |
| The same from a cold start | 255, 255, 310 | 129, 151, 140 | 0.55 | | |
| Catch-up, warm, blocks a second | 8.1, 8.5, 8.7 | 18.2, 16.4, 16.9 | 1.97 | 2 | No, barely |
| The same from a cold start | 7.1, 7.0, 5.8 | 14.1, 12.0, 12.9 | 1.84 | | |
| Catch-up on 16 cores, warm | 14.6, 13.1, 15.9 | 25.2, 22.9, 31.8 | **1.73** | 2.7 | No |
| Written for a transaction while pacing and pruning, kB | 8.1, 8.0, 8.1 | 2.88, 2.86, 2.88 | 0.36 | 3 kB | Here, but not in longer runs |
| The same over the whole run | 6.2 in each | 2.22 in each | 0.36 | 3 kB | Yes |
| Processor time for a pooled block, with the pool's work, ms | 740, 1,340, 630 | 530, 420, 410 | 0.57 | | |
| Building, median (worst), ms | 75 (114), 120 (263), 60 (98) | 46 (100), 42 (78), 37 (63) | 0.56 | | |
| Peak memory with the page cache, GiB | 7.5, 7.7, 7.6 | 7.3 in each | | 8 | Yes |

On 16 cores a transaction took 145 to 194 µs. One longer run on 11 cores of another VM made 38 blocks a second, for 112 µs. The profiles below are from that VM, and we have not shown why the two differ.

Ordo confirmed every root. `bin/lab diff --transactions 1250000 --block-size 2000 --steady-blocks 160 --accounts 100000` found **no difference between the clients in 5.1 million transactions**, on seeds 80121 to 80124, at `535103fb`.
It gives one block at a time, so only the benchmark and a unit test cover trying blocks that wait.

**What limits it**, from profiles:

- **4 cores.** Of about 90 µs, signatures take 15, lookups 12, the trie 11, the program 9, the indexes with their compaction 8, writing rows 7, and the block's own thread 7. Lookups and the trie mostly wait for memory.
- **16 cores.** The block's own thread works for 13 ms, and some 3 pass between two blocks.
- **A pooled block** spends about 20 ms in the importer, most of it on that thread, and 12 on the wire, the consensus thread and RPC. The collector pauses for about 17 ms every 4 s.
- **Writing.** Rows are 2 kB, and bodies, indexes and merging make up the rest. One compaction writes 250 MB, so 72 paced blocks give 3 kB or 5, by whether they meet one.

[The journal](../decisions/speed/overlapping-blocks.md) has what each change gained, and [the figures of older commits](earlier-import-results.md).

## The steady rate

`bin/steady-rate RATE 2000 NODE_CORES LAB_CORES`: one validator, from submission to finality, on 100,000 accounts, for 18 s. No history was checked. On 4 cores the two versions ran side by side, on cores set aside on a busy VM.

| Transactions a second | `25bae47e` | `2a0c7e3b` | Must | Aim |
|---|---|---|---|---|
| 4 cores, offered 12,000 and 18,000 | 8,400, 9,110, 7,490 | All 18,000, in three runs | 10,000 | 15,000 |
| 16 cores, shared with the lab, offered 30,000 | 5,670, 7,230, 6,900 on another VM | 24,700, 26,800 | 20,000 | 40,000 |

At that rate only 4.4 cores are busy. In a like run the builder's one thread ran out of time in three of five blocks, and the collector paused for 60 to 100 ms each second.

## Other waits

| On 4 cores | `25bae47e` | Now |
|---|---|---|
| Switching to a fork of 64 full blocks never seen, s | Not run | 3.0 |
| Switching back, ms | Not run | 8 |
| The costliest of [15 kinds](../decisions/execution/replaying-calls.md#blocks-made-to-spoil-it) of valid block, which loops until its fuel ends, ms | Not run | 330 |
| The next, whose senders fund each other | Not run | 223 |
| 8,000 blocks of 5 transactions, warm, blocks a second | 327, 372, 441 | 595, 719, 778 |

The first four are of one run at `2a0c7e3b`, on 10 million accounts, with `--blocks 60 --paced 36 --fork-depth 64 --costly 1`. The last took turns on a fresh VM, at `68f30bc3`, with `--accounts 100000 --transactions 5`.
