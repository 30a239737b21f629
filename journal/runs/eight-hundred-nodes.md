# The first runs on many machines

These are of early commits, with at most 800 nodes. [The whole network](../decisions/speed/whole-network.md) came later. Each figure is a p99 from submit to finalized, at 300 transactions a second, unless it says otherwise.

## 600 validators

`lab/scenarios/three-regions.toml`, seed 21: 600 validator processes with one key each and 200 full nodes, 35% Kestrel, over a million accounts. They
ran eight to a VM on 100 VMs of 8 cores, in three regions 80, 140 and 200 ms apart. Clients used 70 Kestrel full nodes in all three.

| Case | Must | Aim | Slots | **Run 2**, `9d9718b` | Run 1, `e05f52c` (void) |
|---|---|---|---|---|---|
| No faults | 11 s | 9 s | 30 | **7.34 s** | 7.54 s |
| 1% of validators offline | 15 s | 9 s | 25 | **7.39 s** | 8.11 s |
| 30% down for 60 s across an upgrade | 50 s | 15 s | 10 | **15.6 s**, a miss | 11.0 s |
| Slot start to finality, no faults | 5 s | 2.5 s | 30 | **1.56 s** | 1.67 s |
| Finality after a region, cut off for 60 s, returns | 45 s | 15 s | once | **11.3 s** | 9.8 s |
| Running Kestrel validators' votes on time | 99% | 99.9% | | **36,458 of 36,458** | 36,686 of 36,686 |
| Their blocks on time | 99% | 99.9% | | **25 of 25** | 33 of 33 |

In run 2 the [history checker](../../checks/history/README.md) found no violation, and all 216,850 transactions were finalized once.
Run 1 is void: 6 s after its load ended, the 8 GB volumes that eight nodes shared filled up, 198 nodes stopped, and 231 transactions were
never finalized. Its windows had closed by then, so they are shown too.

![Seconds from submit to finalized, in run 2](network-latency.svg)
![Finality lag in blocks, in run 2](network-lag.svg)

- **These windows are short.** In run 2 no offline validator was due to author, so 7.39 s is the good case. In run 1 a backup was needed, and 8.11 s is the better guide.
- **The miss** is queueing, not voting: 13.9 of the 15.6 s is the wait for a block. Blocks are 90% full, so a block that is late or lost takes up to nine more to make up,
  and with 30% down one slot in 37 has no author at all. More ranks or larger blocks should help; we tried neither.
  For the same reason, the backlog from the cut was still draining when the load ended, 90 s after it healed.

| Where the wait goes, in run 2 (`9d9718b`) with no faults | p50 | p99 |
|---|---|---|
| Waiting for a block | 3.16 s | 6.11 s |
| Building it (mostly Ordo) | 0.20 s | 0.34 s |
| Spreading | 0.08 s | 0.18 s |
| Importing, on Kestrel | 0.12 s | 0.23 s |
| Voting, which includes waiting for Ordo's voters to import | 0.79 s | 1.12 s |

| For each node, over run 2 (`9d9718b`): mean (worst) | Kestrel, `-Xmx1g` | Ordo |
|---|---|---|
| Cores | 0.18 (0.30) | 0.30 (0.41) |
| Peak resident memory | 922 MB (1,122) | 1,114 MB (1,194), two thirds of it mapped files |
| Sent; received, kB/s | 428 (1,082); 382 (955) | 542 (1,182); 559 (1,111) |

**Against the [simulation](../../docs/simulation.md)** of the same size, which is all Kestrel: it gave 7.14 s at full nodes against 7.34 s here, and 0.9 to 1.0 s from slot start
against 1.56 s. The gap is about what Ordo costs on the small networks below. Its 2.6 MB a slot for a validator is 430 kB/s, against 382 measured over all Kestrel nodes.

## 63 nodes

`three-regions-small.toml`: 54 validators and 9 full nodes on 9 such VMs, with the same regions and state. Each cell is one run: 20 slots with all
online, then 32 with some offline.

| Network | Commit | Offline | p99, all online | p99, some offline | Slot start to finality |
|---|---|---|---|---|---|
| Mixed | `12849f2` | 4 | 7.06 s | 8.55 s | 1.29 s |
| Mixed, [one author a slot](../decisions/finality/backup-authors.md) | `12849f2` | 4 | 7.03 s | 31.8 s | 1.14 s |
| All Ordo | `12849f2` | 4 | 7.32 s | 8.75 s | 1.49 s |
| All Kestrel | `12849f2` | 4 | 6.63 s | 7.94 s | 0.77 s |
| Mixed | `95db161` | 4 | 7.02 s | 8.51 s | 1.12 s |
| All Kestrel, **the baseline** | `ee6addc` | 1 | 6.67 s | 6.82 s | 0.84 s |
| All Kestrel | `95db161` | 1 | 6.59 s | 6.77 s | 0.68 s |

The baseline is the first node that ran a whole network. From it to `95db161`, a block's import went from 171 to 115 ms at the median, and its building from 58 to 33 ms.
That moves the main number by about 1%, which one run of each cannot tell from noise: the slot sets it, and [backup authors](../decisions/finality/backup-authors.md) are what mattered.

## Headroom

All Kestrel on the same 9 VMs, with the block's limits raised to fit. Each is one run of 12 to 20 measured slots.

| Load | Nodes | Commit | Result |
|---|---|---|---|
| 1,500 tx/s | 27 | `12849f2` | p99 6.86 s |
| 3,000 tx/s | 18 | `12849f2` | p99 7.23 s |
| 4,200 tx/s | 18 | `95db161` | Fails: p50 about 27 s, and 88,979 not finalized by the end |
| 5,400 tx/s | 18 | `95db161` | Fails: p50 about 28 s, and 135,984 not finalized by the end |

So the limit lies between 10 and 14 times the target load. In the failing runs, which broke no safety rule, building a block reached its deadline of 1 s. We have not
shown that this is the cause.

## Many nodes on few cores

| Scenario | Where | Commit | p99 | |
|---|---|---|---|---|
| `local-200`: 200 validator processes, 20 tx/s | One VM of 32 cores, with some other work | `9e0eb58` | **7.27 s** | A Kestrel node took 0.10 cores and at most 238 MB, with `-Xmx128m` and the quick compiler only |
| The same | 4 VMs of 8 cores | `a590d6e` | 6.97 s | |
| `local-600-keys`: 600 keys in 30 processes, full blocks | One VM of 32 cores, otherwise idle | `1fb2378` | **6.98 s** | 107,849 transactions, none lost |
| The same | 4 VMs of 8 cores | `a590d6e` | 6.71 s | |

Earlier, on the one VM while other work held its load at 70 to 190, `local-600-keys` failed with a p99 of 16.4 s (`125a39e`), and `local-200` starved and was stopped.
With no load, a Kestrel validator among ten takes 1.4 to 1.7% of a core and 215 MB (`9e0eb58`).

## Not measured together

No run had both 600 validators and [40 GB](../../docs/results/import.md), which would be 24 TB. 3,000 full nodes exist only in simulation. The longest
network run was 20 minutes, with 12 nodes: p99 6.78 s over 350,840 transactions (`steady`, seed 41, `12849f2`).

The delays were added by tunnels that carry 60,000-byte packets with no loss, so TCP's slow start cost less than it would between real regions, and an fsync took
under a millisecond. Both large runs predate turning off [compact object headers](../decisions/testing/jit-bug.md), which costs a little memory.
