# The fast preset, with slots of 500 ms

These runs are of `9f8b993f`, on one machine, unless they say otherwise.

| 600 keys, three regions | Must | p99 on seeds 1, 2 and 3, s | Verdict, and what limits it |
|---|---|---|---|
| Calm, mixed, 500 a second | 1.2 | 0.96, **1.05**, 0.95 | Met. The slot is 0.5 s, and a block then takes 0.34 |
| 30% hang: the worse of two turns | 2.5 | 1.02, **1.29**, 1.22 | Met |
| 30% crash: the worse of two turns | 2.5 | 1.13, **16.7**, 1.04 | Missed in one turn of six: [a stall](#what-went-wrong) |
| Clocks 100 ms apart, syncs of 10 ms, two changes of set | 1.6 | 1.04, **1.07**, not run | Met, in 13 processes |
| Mixed, 1,500 a second | 1.5 | 1.33, **16.1**, 1.26 | Missed in the run that stalled. Ordo takes 1.15 cores, so little more would fit |
| Kestrel alone, 5,000 a second | 1.5 | **A backlog**, no report, 7.9 | Missed: [18 nodes fill 32 cores](#the-cost-of-a-transaction) |

## How it was measured

Fifteen validator processes of `9f8b993f` hold 20 or 45 keys each, and each region has one wallet node. Round trips are 80, 140 and 200 ms, and the state has 100,000 accounts.
All ran on one AMD EPYC machine of 32 cores. The time runs from the intended submit to the wallet node's notice.

```sh
bin/lab run lab/scenarios/fast/mixed-rows.toml --seed 1
```

That gives the calm row, the faults and 1,500 a second in one run. The others were:

- **Kestrel alone:** `busy-kestrel-in-steps.toml`, with its steps at 3, 12, 22 and 33 s, measured from 40 s to 60 s. The history checker ran beside it at the lowest priority, on the mixed record. Its own record was not checked.
- **Rough conditions:** `rough.toml` on 16 cores, with `count = 2` and `keys = 90` in the three large groups, its steps at 42 s, measured from 45 s for about 50 s. Its genesis differs in having elections. Both records passed the checker.

These figures are kinder than the target's conditions. Nearly every node is a peer of every other, links lose nothing and have no cap, the state fits in memory, and most windows last 16 to 20 s.
They leave out the first 35 s, in which the nodes' code is being compiled, and the load is raised in steps.

## What went wrong

- **Seed 2 stalled twice, for over 10 s.** In the first stall's window the nodes used about half of their usual CPU. In the next run on that machine the lab itself stood still for over a minute. So we suspect the machine or its disk, but have not shown that. Nothing was lost, and the checker ran out of time.
- **The checker found four violations in a run with slots of 400 ms** and a backup after 200, on seed 3. Which promise they broke was not kept. Nothing was lost. The other two such runs passed it, as did seeds 1 and 3 above, and runs of that seed at `7ca0782d` and `5d4a5efb`.
- With Kestrel alone on seed 1, 21,863 transactions were still waiting 6 s after the load ended.
- **A jump from 500 to 5,000 a second on cold nodes fails.** Nine on 14 cores, given it at 20 s, fell behind for good. That was before [the backlog was made cheaper](../decisions/speed/backlog-on-short-slots.md). On 32 cores `busy-kestrel.toml` [recovers from such a jump](../bugs/open/overload-never-drained.md), but its p99 of 4.5 s misses the bound of 1.5.

`outages.toml`, with its ten turns, has not been run whole. `overload.toml` has passed once.

## The cost of a transaction

Nine Kestrels on 16 cores did carry 5,000 a second, reached in steps, with no wait over 1.1 s in 30 s. That is one run, whose record was not checked. A wallet node took 1.29 cores, and a validator 0.89:

| µs for each transaction | |
|---|---|
| Its signature | 16 |
| Executing it once, ahead of its block | 16 |
| Importing, and the trie | 13 |
| Writing blocks, rows, the index and the rounds | 19 |
| Its share of checking votes | 8 |
| **What no node can leave out** | **72** |
| Validating it, and the pool | 25 |
| Gossip and consensus, votes included | 32 |
| Sockets and TLS | 21 |
| The collector, the compiler and the rest | 28 |
| **In all** | **178** |

If the lab takes 2.5 cores, each of 18 nodes has 1.6. That would carry 9,000 a second at this cost, and 22,000 at the least.
But with 18 the mean node took 1.4 cores and fell behind. They had twice the peers and 13 s less to warm up, and were not profiled.

## An hour

`hour.toml` ran three validators and a wallet node on two cores, at 50 a second, with the nodes of `666492f5`. All 179,449 transactions were finalized, and the checker found nothing.

| Up to minute | 10 | 20 | 30 | 40 | 50 | 60 |
|---|---|---|---|---|---|---|
| p99, s | 0.60 | 0.58 | 0.59 | 0.60 | 0.57 | 0.78 |
| A Kestrel's peak memory, MB | 443 | 537 | 596 | 597 | 601 | 601 |
| Its open files | 104 | 110 | 108 | 114 | 112 | 113 |
| Its chain, MB | 58 | 83 | 76 | 69 | 93 | 95 |
| Ordo's peak memory, MB | 244 | 286 | 306 | 325 | 332 | 358 |
| Its open files | 45 | 45 | 45 | 45 | 45 | 45 |
| Its chain, MB | 76 | 155 | 238 | 323 | 409 | 480 |

Kestrel is level from minute 30, but for the blocks that it keeps. **Ordo is not:** its memory was still rising, and its chain grew by 8 MB a minute.
Other tests could use the same cores from about minute 24 to 37, and from minute 48.

## The promises

polkadot.js, polkadot-api, dedot, Subsquid and Sidecar pass with slots of 500 ms: `TESSERA_PRESET=fast node --test dist/clients/libraries.test.js`, in `checks/`.
[The check of the promises](../../docs/results/promises.md) has its own runs, and the power cuts. Six of the short fault scenarios passed once with slots of 400 ms, and have not been run with 500.

The simulator's bounds on time are in slots of 6T, and it reads them as U, which is only 2T here. So it misses three:

| Bound | How often | Why |
|---|---|---|
| Liars delay finality by at most 2U | 2 of 1,500 runs: `bin/lab sim --seed 4601 --preset fast` | A faulty author can split two rounds running, or make one wait out a timer of 2T or 4T |
| A pair's alarm comes within 2U | Whenever a client misjudges the ghost: `--pairs --replay=-3` | The signer waits 7T, to outlast a round's timers |
| Payments take at most 5U despite one client's bug | Once in under 210 runs: `--pairs --replay=-27` | Three nodes hear only their partners, and the set changes every second. Each handover then takes longer than that |

So a long `bin/lab sim` can fail, with `--pairs` too.
