# A node that is behind, and a round under a slot

*2027-01-10*

**The problem.** [On 600 validators](../../runs/where-the-time-goes.md) at 4,000 payments a second, members on slow hosts missed nearly every prevote. They spent about half of their time on pooling and relaying payments that they would never author.
A quorum needed some of them, so rounds outlasted slots, and blocks queued. They also held up the votes that they relayed.

## The options

Only the last was built. The reasons against the others are argued, and not measured.

| Option | Verdict |
|---|---|
| Shed whenever a block has waited for U/2, as before | It has no memory. The node pools again as soon as one import ends, and the next is late again. It stays, for nodes that catch up |
| Shed whenever imports are slow, whoever is ahead | Heavy blocks would empty every honest pool, and give a faulty third the slots |
| Shed when more than f members have voted first, as "not able" did | A faulty third that votes at once, and one quick honest member, would put all the rest behind |
| Go back to pooling as soon as imports are quick | They may be quick only because it stopped |
| **Shed when half of the members have voted first on five blocks of eight, and stay so for a time that doubles** | Chosen: [the guide](../../../spec/policy/behind.md). It replaces the rule for "not able", and needs no new message |

One measure, a block's wait, now decides whether a node gives way, is behind, or is overdue. The thresholds for giving way and for arrears are unchanged.

## What we got wrong first

- **We had peers take a node that is behind last for everything.** What it pools for a wallet's node leaves it only by its offers, so that would have held those payments back. It is last only for votes, and as a parent.
- **We exempted every peer that asks, and no more.** In a small network the wallets' nodes ask most members, so nobody would shed. A member that is behind now gives a distance of 1, and they turn to others.
- **We let it apply on any slot, and to any blocks.** With slots of 6 s a restarted member would not have pooled for 48 s, and with small blocks there is nothing to gain.
- **We let a hub with no root at all keep its children.** Their precommits would have had no way up, and they judge a parent only by prevotes. It needs one root.

## What shedding gains Kestrel

**Little that we could measure.** These are of `bin/lab bench member --keys 1 --cores 3 --slot-millis 400 --seconds 25 --warm-up-seconds 35 --allow-late`, on crowded cores. The consensus thread waited for a core for about two fifths of the time.

| Prevotes missed, of 61; CPU for a payment, µs | `4ade88f4` | With the rule |
|---|---|---|
| `--slowdown 2`, four runs. The machine's load differed much between them | Not run | 61, 32, 0, 0; 248, 285, 290, 291 |
| `--slowdown 2.5`, one run each | 41; 239 | 35; 245 |

In the two runs that missed none, it pooled all or nearly all of the time.

- The old node fetched three quarters of the payments with their blocks, so being overdue had mostly stopped its pooling too.
- A Kestrel's pool is mostly work that an import would do anyway. Without it, `admit` and `pool-check` fell by about half of one of the slow host's cores, and `ahead` and `import` rose by nearly as much.
- **What stands in the way is votes.** While it shed at `--slowdown 2.5`, `consensus`, `verify` and `network` took 0.9 of its 2.45 cores. The emulated peers go on wanting votes from a node that is short of time, where real ones now leave it, so the benchmark does not show that relief.

The rule is mainly for Ordo, whose gossip shares a thread with its imports.

**It can do harm.** In the simulator a payment that was not pooled costs 100 µs more on the importing thread, so a node three times slower never keeps up without its pool.
We ran 48 validators at 4,000 a second, with 35% and then 40% of them so slow, once each. Both networks collapsed with and without the rule.

| Without; with | Payments not finalized | Slot start to finality, median, s | Fed |
|---|---|---|---|
| 35% slow, on 1.5 cores | 29,786; 27,950 | 7.7; 6.3 | 61%; 53% |
| 40% slow, on 2.2 cores | 21,542; 20,127 | 4.3; 4.8 | 71%; 52% |

Fewer were fed, probably since a hub that is behind gives up its role. A real Kestrel checks a block's signatures on all its cores, which the simulator does not model. A client that cannot should not stop pooling.

## Sources of votes

A node takes last a peer that wants only reports. While fed, it gives merit to the four peers whose own prevotes come first in each round. Before, it fell back on its last witnesses, who were drawn by lot, and on the parent that it had just dropped.

Simulated, with seeds 1 to 3, by `bin/lab sim scale --preset fast --validators 60 --max-peers 20 --full-nodes 3 --via-full-nodes --rate 1500 --leaf-percent 65 --slow-percent 30 --execute-micros 14 --leaf-execute-micros 45 --warmup-slots 58 --idle-slots 50 --slots 24 --cores 1.5 --roots STALL`:

| Submit to finality, ms | Before | With both |
|---|---|---|
| Median | 801, 781, 745 | 795, 771, 732 |
| p99 | 1,193, 1,134, 1,260 | 1,131, 1,136, 1,128 |

That is a small gain, and three seeds do not establish it. In the two collapsed networks above it did nothing for one, and the other was worse: 22,882 payments were left, against 20,127.

## Hubs

A hub whose first root withdrew became a leaf, unless another root had room for everything. Among 600 the roots are full, so it would send up to 14 children to the mesh. It now goes on while its second root carries votes.

**No gain was measured.** Among 48 and 150 simulated validators the results were the same to the last digit. Among 240, of which 60 lost power, the rule was used, and finality took 329 ms at the median and 395 at the p99, against 329 and 396. `HubTest` shows the behaviour.

## Seeing rounds

A run's report now has [each round's start and length](../../../docs/scenarios.md), and how long blocks queued for rounds. The times are those at which listening peers heard a quorum's precommits.

## Kestrel's cost since 0.3.0

The door had come to weigh payments and read nonces, adoption had gained a scan, and heartbeats took every path. We feared that these explained a slow `till.toml`. **Together they cost nothing that shows.**
The two commits took turns on an otherwise idle VM of 32 AMD EPYC cores, with four benchmarks side by side.

| One figure for each run | `4ade88f4` | `43764723a` |
|---|---|---|
| `bench member --keys 1 --cores 3 --slot-millis 400`: µs for a payment | 257, 296, 304 | 258, 273, 290 |
| To the prevote, median, ms | 48, 51, 45 | 40, 41, 42 |
| Prevotes missed of 48, at `--slowdown 3` | 39, 48, 47 | 45, 48, 48 |
| `bench rate --cores 4`: µs for a payment | 170, 189, 180 | 170, 161, 194 |
| Finalized a second | 21,132, 17,854, 19,123 | 21,652, 21,050, 18,593 |
| Seconds that the cores waited for the host | 0.6, 184, 66 | 3.9, 67, 21 |

In the quietest pair `admit` rose from 0.167 cores to 0.197, and `rpc` from 1.27 to 1.45. Neither benchmark has a stall, in which heartbeats are many, or copies to adopt.

## Below what importing needs

We ran three Kestrel validators on one core between them, beside three quick ones of which one was `4ade88f4`, at 1,500 payments a second. The starved ones took 30 more a second from their own clients. **Shedding does not save such a node, and both runs failed.**

| The starved ones, one run each | `4ade88f4` | With the rule |
|---|---|---|
| Slot start until the last had imported, median, s | 57 | 38 |
| Their clients' payments that expired; that the lab counted as lost | 1,180; 27 | 871; 113 |

With the rule, the quick nodes' clients had a p99 of 0.98 s, and none was refused. The starved nodes went on accepting some payments while their heads were older than an era. We did not trace those further.
