# The first measurements of outages

*These are of `a18ac70`. [The results](../../docs/results/outages.md) have today's.*

When 30% of the validators lose power, the p99 from submitting to finality is now under 9 s, against 10 to 19 s in the first version. A cut heals in under 8 s.
Killing the wallets' nodes misses its bound, as does the tail of the time to finality, and three cases could not be measured fairly. **No row yet rests on the ten faults or 300 slots that we want.**

The scenarios are `lab/scenarios/outages.toml` and those in `lab/scenarios/outages/`. All have 600 keys, three regions and 300 transactions a second.
"Now" is `a18ac70`, which is older than the [throttle](../../docs/results/overload.md). "Before" is `96f1a63`, run at the same time on like VMs, whose processors can differ by a factor of two.

## Results

The first six rows give the p99 from submitting to finality. With faults, each fault has its own p99, of the transactions sent during it and the minute after it, and the range of those is shown.

| Case | Bound | Before | Now | Rests on | Met |
|---|---|---|---|---|---|
| 1% offline | 8 s | 8.0 s | 7.6 s | 63 slots | Yes |
| 30% lose power for 60 s | 10 s | 9.9 to 18.7 s | 7.9 to 8.9 s | 8 real power cuts | Yes |
| The same, across an upgrade and a change of set | 11 s | | 7.8 to 7.9 s | 2 faults, in which the set did not change | Not shown |
| The first authors of five slots are down | 9 s | | 12.3 to 35.4 s | 5 faults, on an overloaded VM | Not shown |
| One machine in twelve has syncs of 60 ms | 9 s | | 7.5 to 7.9 s | 3 faults | Yes |
| Every wallet's node is killed for 5 s | 18 s | 22.2 to 31.4 s | 19.6 to 23.5 s | 5 faults | No |
| Slot start to finality, with 1% offline: p50 and p99 | 1.5 s | 1.4 and 3.5 s | 1.4 and 2.3 s | 63 slots | Only the median |
| From the end of a minute's cut to a new block's finality | 9 s | 8.1 to 20.6 s | 7.4 to 7.7 s | 4 faults | Yes |
| Kestrel's start to voting, after 30 s | 12 s | Over 30 s | 37 to 45 s | 4 faults of two nodes, with much less than half a core | Not shown |

## How they were run

**The power cuts** used `power-cuts.toml`, twice for each version: 20 validator processes, seven of them Kestrel, on six VMs with delayed links. Unsynced writes were dropped.
The cuts came 21 s later than the file says, so the last one's aftermath was 46 s. No transaction was lost. The history checker was not run on these records.

**The other rows** each had one VM of 8 cores. We first ran the scenarios as written, but 22 nodes overloaded it in both versions. With 1% offline and no other fault,
the p99 over three minutes was then 29 s before and 132 s now, so this version suffered far more from a shortage of processors. We halved the network to ten validator processes of 60 keys, three of them Kestrel.

Killing five authors needs the 22 nodes, so that row stayed overloaded. The same network with no fault at all had a p99 of 14.9 s. In the last row, the two nodes shared one core with each other
and with the rest of a busy VM. The first version was killed again before it had caught up.

The history checker found no violation in the new version's runs with 1% offline, the upgrade, the dead authors, the wallets' nodes and no fault. The other three were ended before it had finished.
The upgrade scenario has since gained a candidate so that the set changes, and has not been run in that form.

## Where the time goes

These traces were made on a busy shared machine.

**Wallets' nodes.** One block's worth of room is lost, and the lab's wallets retry only every 5 s by then. At that commit a node [accepted before it was caught up](../decisions/node/accepted-transactions.md), which it no longer does,
and the queue is [shared by all senders](../decisions/node/sharing-a-queue.md). The faults came a minute apart, which is barely time for a queue to drain.

**A heal.** In one trace the interrupted round ended 0.6 s after the heal. Kestrel began on the other side's fork after 1 s, and had its ten blocks after 5 s. One Ordo began only after 8 s; Ordo has since
changed how it asks. The lab's relay does not have TCP's timers, so a real cut may take longer. The queue is a separate matter: a minute's cut left a p99 of 68 s in both versions,
and with only 30 s between cuts the queue never drained.

**A restart** on half a core took 21 s in a trace, and is bound by the processor throughout. In a second trace the JIT compilers took about two fifths of the first 20 s, and imports did not begin for 10 s. We have not shortened this.

## Simulated runs

At `a18ac70`, `bin/lab sim --runs 33400` with seeds 136, 137 and 138 made 100,200 fresh runs. None broke a promise of safety, and in none did finality fail to resume.
In six, it came back later than the ten slots allowed after wrong clocks are set right, by 3% to 68%: runs 15635 and 28001 of seed 137, and 4016, 7494, 10758 and 11156 of seed 138.
[Two causes](../decisions/testing/liars-in-the-simulator.md) have since been mended, and [later rounds](../../docs/results/simulation.md) kept the bound. [The journal](../decisions/signing/parted-clocks.md) has the halts that were mended before these runs.

## `bd261ae3` beside `25bae47e`

| | Must | Aim | `bd261ae3` | `25bae47e` |
|---|---|---|---|---|
| p99 with 30% killed, until a minute after they are back | 8.5 s | 7.5 s | **7.0, 6.9, 7.0 s** | 8.0, 8.3 s |
| p99 when every wallet's node is killed for 5 s | 18 s | 14 s | **19.4, 14.9, 19.5 s**, a miss | 28.7, 28.9 s |
| Kestrel's start to voting after a minute down, with spare cores | 6 s | 4 s | **9.9, 10.3, 10.2 s**, a miss | 5.9, 5.7 s |
| The same on half a core | 18 s | 10 s | **35.1, 36.5, 36.5 s**, a miss | 50.9, 49.1 s |

Each run shown passed the history checker, and lost nothing. The seeds were 1, 2 and 3. Seed 1 of `25bae47e` has no figures: its host was short of CPU, and it passed our time limit.
The commits ran alternately. The first block after the wallets' nodes restarted had been empty at `25bae47e`.
