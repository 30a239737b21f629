# Tuning the mesh: near peers

**The problem.** On 600 real validators a block took 110 to 150 ms to reach half of them, where the wires need 40, and its p99 was 0.5 s. Votes and messages cost each node 0.55 cores.

Two thirds of a node's peers are in other regions. So it mostly first hears of a block, or is offered a transaction, from a far peer. It asked that peer, and the request held back the near ones that had the thing 10 ms later.
Every list of entries also carried 32 KiB of whole transactions, and those were the block's first, which are the least likely to be lacked.

## The options

| Option | Verdict |
|---|---|
| Dial near peers | Not built. A random third are near already, and the trouble was whom a node asks |
| Ask a second peer after a fixed time | Not built. The next to announce is mostly far too |
| Learn round trips from ordinary requests | Not built. Most peers are seldom asked anything |
| **Ping, and let a much nearer peer overtake a request** | Chosen. Near peers also get short ids alone, and far ones the newest transactions whole |

All figures below are **simulated**, with the real engine, by `bin/lab sim scale --preset fast`. Each is one run. Both columns send the newest transactions first, which was not measured alone.

| 200 validators, a tenth slow, 2,000 a second | `--without PINGS` | With |
|---|---|---|
| Slot's start to holding the block, median; p99, ms | 150; 307 | 139; 246 |
| Submit to a block | 391; 778 | 376; 687 |
| Submit to finality | 805; 1,187 | 768; 1,095 |
| Announcements received in a slot, kB | 100 | 65 |
| Transactions, of which some now come twice, kB | 133 | 157 |
| Blocks that needed a request for missing transactions | 8% | 52% |

Those requests go to near peers. On real hosts each also waits for two busy threads, which the simulator understates.

## What gained too little

| 300 validators, 30% slow, 500 a second | Slot to finality, median, ms | Messages in a slot |
|---|---|---|
| As it is | 390 | 466 |
| Votes pushed every 10 ms, not 20 | 376 | 531 |
| Bitmaps every 500 ms, not 200, and entries from four peers, not two | 388 | 436 |

The last, with pushes every 25 ms, added 25 ms to the p99 around a crash of 30%. None was kept: real hosts are short of CPU, and 6% fewer messages is no reason to recover more slowly.

**Checking only a quorum's votes** was not built. A vote that is not checked is not passed on, and the votes beyond a quorum are always the same slow members'.
Their standbys and twins would not hear them (S6, S13.2), and those of version 0.2.0 would lose their turns (B8). Only surplus precommits could safely go, which are a sixth of the checks.
That is 0.03 to 0.04 of a validator's 1.1 cores, by arithmetic, and the model found no gain in time.

## What stands in the way

In the second run of 600 real validators, at `84cd552d`, voting took 290 to 350 ms from the import, against a floor of 170. A block took 65 to 90 ms to spread within a region whose round trip is 3 ms.
Both are three or four hops through busy threads, and shorter ticks win back only 14 ms. Fewer hops need trees of idle relays, which were not built.

When 180 restarted nodes came back, finality took 1.2 to 2.5 s from the slot's start for 15 s, though 95% of the others had imported by 0.45 to 0.85 s.
Until the returners vote, a quorum needs 401 of the other 420, on hosts whose cores the cold processes are taking. We did not trace how much comes from cold nodes being drawn as suppliers of votes.
