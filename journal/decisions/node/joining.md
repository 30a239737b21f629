# Joining by proven ranges

**Problem.** A new node cannot execute millions of blocks to reach a 40 GB state, and cannot trust whoever gives it a copy.

**What travels.** Bare pairs with a proof at each end are the smallest, but the receiver must rebuild a partial trie
between two edges, which is subtle code that both clients would need. We send the trie nodes themselves (N10). The
receiver walks them from the root until one is missing, with the same code that reads any proof. Measured on accounts, that costs
29% more bytes: 4,284 MB for 3,329 MB of keys and values. The other design was not built.

**Splitting the work.** Keys sit under a few 32-byte prefixes, so cutting the key space evenly gives one peer everything.
Instead, the bytes that one answer's keys share show how dense the keys are there, and the rest of that range is cut at
that byte and the two before it, until 24 ranges are open. A wrong guess costs one empty answer.

**Its own command.** `kestrel join` runs before `kestrel run`, rather than inside it. Inside, a network whose nodes all
restarted would have each waiting for the others' state.

**Only the genesis header.** A join used to load the genesis state and then throw it away. A new store now has no state until
the join ends, and `kestrel run` refuses it meanwhile, rather than silently drop what was fetched.

**A bug that only the archive showed.** On the trimmed Java runtime, TLS loaded the native crypto provider before we had set the property that
enables its Ed25519, and `join`, which connects before it verifies anything, crashed. The property is now a JVM flag, and without it the portable verifier is used.

## Speed

`bin/lab bench join --accounts 145000000`: 42 GB as Ordo would store it, 24.7 GB of bare keys and values, 31.1 GB as received.
The joining node has 4 cores and a 2 GB heap. The servers are the chain's validators, under 300 transactions a second. All use direct reads,
on one disk and over loopback. Times include two JVM starts, a `kill -9` a third of the way, and the work that it lost.
One run each, on a shared machine of 32 cores, of which 8 were reserved.

| | Seconds | Received, MB/s | Bare, MB/s | Peak memory | Slot's start to final, median and worst, ms: before; while serving |
|---|---|---|---|---|---|
| 2 servers, sharing 4 cores (`4bd7f22`) | 298 | 105 | **83** | 2.3 GB | 211, 353; 228, 368 |
| The same, working on 4 requests at once, not 2 (`ed833db`) | 244 | 128 | 101 | 2.2 GB | 243, 393; 259, 534 |
| 4 servers, three on busy cores (`dc93ba9`) | 247 | 126 | 100 | 2.2 GB | 375, 445; 197, 765 |

The node had caught up, and agreed on 1,000 reads, 12 to 14 s later. "Before" is only 4 blocks, against 40 or more, so the worst cases say little.
**The aim of 100 MB/s is met for received bytes. For bare ones it takes four servers, and is then met with nothing to spare.**
With two, the limit is their disks' latency: their two threads each were waiting for a read in about half of our samples, and the joining node used 2 of its 4 cores.
We kept two threads even so, since a validator's cores are for its blocks, and a real join has up to 12 peers. With four servers it used 2.7 cores, and we did not find what held it there.

The way there, on 15 million accounts and 2 servers. The machine's load was 25 to 49, all but the first ran under a profiler,
and only the last two had reserved cores, so small differences mean nothing:

| | What the profile had shown | Received, MB/s | Bare | Joining node's processor seconds |
|---|---|---|---|---|
| As it was (`24744a7`) | | 15 | 12 | |
| Servers read ahead, past the cache (`21fbe3e`) | A server made one read for each row: 62% of its time, on 3 million | 45 | 37 | |
| Answers of 512 KB, not 2 MB (`398fbde`) | Hash maps and the collector, on answers too large for the processor's cache | 48 | 39 | 123 |
| Subtrees are grafted, and servers keep no map (`dd500d7`) | Each node was hashed to check it, and again to store it | 62 | 50 | 99 |
| A value is looked up once (`6c8779c`) | | 70 | 56 | 101 |
| Siblings are read together, in a run or a batch (`4bd7f22`) | Servers waited for reads | 67 | 54 | 94 |

The last gained nothing here. We kept it because reading ahead in a file can help only while a state is as fresh as the benchmark's, where
a batch also serves one that years have scattered. That was not measured. Ranges also have threads of their own now, so a request for a block's missing transactions never waits behind them.

**Wrong guesses.** The first measurement, by hand (`71de524`: 30 million accounts, VMs of 8 cores), gave 76 to 85 MB/s received, and we suspected
the one thread that loads. Here it was the servers, and the same code gave 15, with direct reads on a busy disk.

## When the pivot expires

Peers keep a state for 256 blocks, 25 minutes. The join used to start again then, so on a line of 10 MB/s it could never have ended.

| | |
|---|---|
| Execute the blocks in between, on witnesses | Not built. Witnesses expire with the state, so it cannot get over a long pause. |
| **Go on at a later pivot, then compare hashes** | Kept (`65d567f`). It needs no new message, and does not care how old the data is. |

An answer's last path names every subtree to its right by hash. Those that we hold already are skipped. One that differs is fetched whole if we hold
up to 32 of its keys, and otherwise asked for with `max_bytes` 0, which brings one more path. The first fetch is the same code with nothing held.
Rows that a repair replaces are deleted at the next checkpoint, and the join ends only on the pivot's root.

With real processes, short slots and a narrowed line, at `8d29108`. Each ended with `db verify`:

| `bench join --cores 2 --verify`, and | Pivots | Kills | Received | Seconds |
|---|---|---|---|---|
| `--accounts 3000000 --slot-millis 300 --rate 125 --line-mb-s 4` | 3 | 1 | 739 MB, of which 166 repaired | 207 |
| `--accounts 1000000 --slot-millis 200 --rate 100 --line-mb-s 4 --pause-seconds 40 --kill-every-seconds 10` | 3 | 10, four while repairing | 251 MB | 119 |
| `--accounts 100000 --client ORDO --slot-millis 300 --rate 20 --line-mb-s 1.5 --pause-seconds 20` | 2 | 1 | 21 MB | 22 |

The first is about 40 GB on 10 MB/s with full blocks, to scale: two pivots' lives to fetch, and the same share of keys changed in each. Ordo never
prunes, so for the third we changed one line, to make a resumed join drop its pivot. Lying peers are in `JoinTest` and `PeerSourceTest`, not in these runs.

**Left.** A repair must outrun the chain, and it is bound by round trips: 128 requests at once, of about 4 KB each. Scaling up the first row, we estimate a million requests for one pivot's
life of full blocks on 40 GB, so beyond about 200 ms of round trip, or with few peers, it would not end until the chain grew quieter. No repair was run at that size, or with any delay.

**Found on the way.** A peer that refused was never busy, so it was given every request: it is now passed over for 30 s. And 32 MB of requests at once
would all have timed out on a slow line: answers now start at 32 KB and grow while they come quickly, which ran at 0.15 MB/s.
