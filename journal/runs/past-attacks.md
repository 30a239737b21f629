# Past runs of the attacks

This was the page of results, and "now" speaks of its own time. [The newest runs](../../docs/results/attacks.md) have taken its place.

Each figure is from one run of `bin/attack NAME`, in its full form with seed 1, aimed at both clients at once.
[The guide](../../docs/attacks.md) says what the attacks do. But for the first two sections, the machine was a 32-core AMD EPYC VM shared with other work, with a
load average between 5 and 130. *Lag* is the most slots by which finality fell behind, *votes* are Kestrel's that were on
time, and *p99* is that of honest payments, which is infinite when over 1% were lost. The targets are 2 slots, 99% and 9 s.
One key in ten is offline, so some blocks come 2 s late, and the p99 is near 8 s even when an attack does no harm.

## Attacks on delays and limits

These are the cases that a review of c016f4d reproduced. Each result is one run with seed 1 at 31c72373, unless another commit is named, on a VM of 8 AMD EPYC cores.
An attack had its VM to itself, and scenarios ran two at a time. A scenario is run with `bin/lab run lab/scenarios/NAME.toml`. Those in `short/`, and every attack's short form, are in `bin/test`.

| Case | Where it is tested | Result |
|---|---|---|
| Votes name a block that nobody has | `short/lost-fork`, `short/lost-fork-one-node` | Passed |
| Cut off for 60 s at 1,600 a second, then killed | `accepted-then-killed`, `accepted-then-killed-ordo`, `short/accepted-then-killed` | All 96,167 were finalized, on each client (3d6bd190) |
| The same, but switched to the other client | `short/accepted-then-switched`, `switch-client` | None lost, with no resending (a shared machine; 3d6bd190) |
| A key started twice before it is seated | `short/twin-before-seat` | Passed |
| A clock that gains, and a led chain that restarts | `short/gaining-clock`, `short/led-reseal`, `led-restart`, `clock-faults` | Passed, with no transaction lost in the last two |
| Eviction hands over to a dead set | `evicted-handover`, `short/dead-successor` | Passed, but `evicted-handover` then evicted nobody. [It does now](../bugs/fixed/evicted-handover-late.md), and its longest stall was two blocks |
| 4003 for a read that names no block | `RandomClientsTest` | Passed |
| Null for a justification that was let go | `PrunedHistoryTest`, `RandomClientsTest` | Passed |
| `inBlock` and then `dropped` | `short/dropped-in-block` | Passed |
| Finality leaps past what is kept | `PrunedHistoryTest` | Passed |
| A busy port uses up the launch | `KestrelNodeTest`, and Ordo's `clock.test.ts` | Passed |
| A node that no peer has room for | `PeerSlotsTest` | Passed. So does `bin/lab sim --seed 57758191 --replay 1488`, but the simulator has changed, and that is no longer the same run |
| Made-up entries | `false-entries`, `false-entries-ordo` | Withstood |
| A justification that F8 ignores | `stuck-justification`, `UnprovenAssertionsTest` | Withstood. With the review's own script, both clients finalized within 3 s of meeting an honest peer (89641611) |
| Rotations freeze the set | `rotating-keys`, and with 600 seats in `elections.test.ts` | Withstood |
| Slow answers | `slow-answers` | Withstood |
| Made-up offers, unpayable tips, far rounds | `made-up-offers`, `ghost-tips`, `false-sources`, `far-rounds` | Withstood. Both clients fetched 120 of 120 real offers |
| One address takes the RPC's time, or its disk | `query-flood`, `journal-flood` | Withstood. Another client waited 182 ms at most, and 10.3 MB were written |
| 900 offenders among 1,000 seats | `elections.test.ts` | The costliest `end` took 150 million fuel |
| A `get` that runs out of fuel in its toll | Spec X8, and the vector of that name | The clients agree |
| A key's own block, sealed again | Spec S6.3, and the vector "the same block under another seal does" | The clients agree |
| Long Missing and State lists | Spec N2, and the vectors of their counts | The clients agree: both refuse more than 65,535 |

## Four hops deep

`bin/attack NAME --deep`, run as above. Every attack in this table was withstood. The last column is without `--deep`, on the review's own network.
Hops cost almost no time here, since all nodes are on one machine.

| Attack | Lag | Votes | p99 | At two hops |
|---|---|---|---|---|
| `false-entries` | 1 | 216 of 216 | 6.3 s | 1; 228 of 228; 6.1 s |
| `false-entries-ordo` | 1 | 228 of 228 | 6.3 s | 1; 228 of 228; 6.1 s |
| `slow-answers` | 1 | 228 of 228 | 6.3 s | 1; 228 of 228; 6.1 s |
| `made-up-offers` | 1 | 156 of 156 | 6.4 s | 1; 156 of 156; 6.2 s |
| `ghost-tips` | 1 | 96 of 96 | 7.0 s | 1; 108 of 108; 6.6 s |
| `false-sources` | 1 | 228 of 228 | 6.2 s | 1; 228 of 228; 6.1 s |
| `far-rounds` | 1 | 156 of 156 | 6.3 s | 1; 144 of 144; 6.1 s |
| `query-flood` | 1 | 84 of 84 | 6.5 s | 1; 84 of 84; 6.3 s |
| `journal-flood` | 1 | 72 of 72 | 6.5 s | 1; 72 of 72; 6.2 s |
| `asked-bomb` | 1 | 84 of 84 | 6.3 s | |
| `block-bomb` | 1 | 84 of 84 | 7.0 s | |
| `decode-bomb` | 1 | 84 of 84 | 6.5 s | |
| `empty-blocks` | 1 | 84 of 84 | 6.3 s | |
| `idle-sockets` | 1 | 72 of 72 | 6.3 s | |
| `junk-headers` | 1 | 108 of 108 | 6.4 s | |
| `noisy-return` | 1 | 156 of 156 | 6.5 s | |
| `open-seed-file` | 1 | 84 of 84 | 6.3 s | |
| `oversized-body` | 1 | 84 of 84 | 8.2 s | |
| `pool-squat` | 1 | 72 of 72 | 6.3 s | |
| `private-addresses` | 1 | 84 of 84 | 6.0 s | |
| `request-flood` | 1 | 96 of 96 | 6.4 s | |
| `rpc-from-a-web-page` | 1 | 84 of 84 | 6.3 s | |
| `small-spam` | 1 | 84 of 84 | 6.6 s | |
| `take-places` | 1 | 84 of 84 | 6.3 s | |
| `twin-key` | 1 | 144 of 144 | 6.8 s | |
| `watch-flood` | 1 | 84 of 84 | 6.4 s | |

`rival-blocks`, `rivals-with-children`, `future-chain` and `false-invalid` were withstood too. They pause a validator, so their speed is not judged.
So were `deep-trie` and `costly-programs`; `costly-blocks` at 3d6bd190; and the seven attacks on stake at 0d7521da, which always run on three nodes.
`table-squat` was withstood at 0d7521da, with a lag of 1, 228 of 228 votes on time, and a p99 of 6.9 s.

**`watch-flood` was breached in a second run,** at 0d7521da: Ordo told another address 185 ms after a head, against the attack's own limit of 120 ms. It had taken 35 ms in the first. Lag, votes and p99 were within their targets.

Before the last changes, these runs were **breached**. [The journal](../decisions/testing/four-hops.md) has the causes.

| Attack | Commit | What was seen |
|---|---|---|
| `false-sources` | 89641611 | p99 10.4 s, and 18.2 s at two hops |
| `empty-blocks` | 89641611 | p99 11.7 s |
| `block-bomb` | 89641611 | p99 12.1 s, and 78 of 84 votes on time |
| `future-chain` | 89641611 | Ordo relayed 25 blocks |
| `false-invalid` | 89641611 | 214 of 1,375 payments were not final in time |
| `ghost-tips` | 3d6bd190 | p99 12.8 s |
| `table-squat` | 3d6bd190 | p99 12.5 s, and 32.6 s when aimed at Kestrel alone |
| `table-squat` | 31c72373 | 175 of 2,173 payments were refused |

In `watch-flood`, Kestrel told another address 48 ms after a head. At 4addad6d, on a shared machine, that took 229 ms.

## Attacks by peers and clients

| Attack | Commit | Verdict | Lag | Votes | p99 |
|---|---|---|---|---|---|
| `junk-headers` | bd5e116 | Withstood | 1 | 96 of 96 | 7.9 s |
| `decode-bomb` | bd5e116 | Withstood, at over 5 GB to each node | 1 | 72 of 72 | 8.0 s |
| `request-flood` | bd5e116 | **Breached:** Kestrel served one address 92 MB a second, against a limit of 64; Ordo 16 | 1 | 84 of 84 | 7.7 s |
| `take-places` | bd5e116 | **Breached:** Ordo left one subnet 16 places, against a limit of 8; Kestrel 4. Both kept every newcomer | 1 | 72 of 72 | 7.7 s |
| `block-bomb` | bd5e116 | Withstood | 1 | 60 of 60 | 8.0 s |
| `oversized-body` | bd5e116 | Withstood | 1 | 72 of 72 | 7.7 s |
| `rival-blocks` | bd5e116 | **Breached:** Ordo relayed 107 of 200, against a limit of 50; Kestrel 3 | not judged | | |
| `empty-blocks` | 7fa6013 | Withstood | 1 | 96 of 96 | 7.9 s |
| `small-spam` | 740d94f | **Breached:** one of the two exchanges had 1,379 of 2,000 finalized, 24 s after its last. At 7fa6013 it had 1,601 | 1 | 96 of 96 | 7.9 s |
| `false-invalid` | 7fa6013 | Withstood | not judged | | |
| `rpc-from-a-web-page` | 7fa6013 | Withstood | 1 | 72 of 72 | 7.8 s |
| `idle-sockets` | 7fa6013 | Withstood | 1 | 72 of 72 | 7.7 s |
| `pool-squat` | 740d94f | Withstood | 1 | 72 of 72 | 7.7 s |
| `twin-key` | 740d94f | Withstood | 1 | 192 of 192 | 7.5 s |
| `private-addresses` | 740d94f | Withstood | 1 | 72 of 72 | 7.7 s |
| `open-seed-file` | 740d94f | Withstood | 1 | 72 of 72 | 7.9 s |

These were run later, on a busy machine:

| Attack | Commit | Verdict | Lag | Votes | p99 |
|---|---|---|---|---|---|
| `small-spam` | 68c9c0a | **Breached:** two accepted withdrawals were lost, since no node had them a minute later. All 11 refusals were Ordo's | 1 | 204 of 204 | 7.8 s |
| `small-spam` | 41cd72d | Withstood with no refusal, and again with seed 2 a few commits later | 1 | 72 of 72 | 7.9 s |
| `request-flood --client kestrel` | 68c9c0a with the limit of 56 MiB a second | Withstood, at 36 MB a second | 1 | 84 of 84 | 7.7 s |
| `rivals-with-children --short` | 41cd72d | Withstood. At 68c9c0a Kestrel relayed all 200 | not judged | | |
| `future-chain --short` | 41cd72d | Withstood. At 68c9c0a Kestrel relayed all 60 | not judged | | |

The short forms of the twelve that are withstood passed together in 140 s on two cores (`taskset`), at 740d94f.

With six ranks, Kestrel's twins **breached** the short form of `twin-key` in two of six runs: once both voted, and once both sealed a slot.
In the run whose logs were kept, they had caught up within 0.2 s of each other. Ordo's twins breached it once too.
Since a key must first send a heartbeat with a fresh head (S6), each client has withstood five runs of five.
At `4d1195b`, the short forms of `take-places`, `rival-blocks` and `oversized-body` were withstood by both clients with seeds 1 to 3, and every attack's short form is in the tests.

## Attacks on stake

Each was run twice on the branch that added it, alone and in one sequence, and was withstood both times. Every honest payment was made, and finality lagged by one slot at most.
The first version has no voting keys, reports or lock, so only flash stake could be staged on it, with an earlier script for its program.

| Attack | Now | The first version |
|---|---|---|
| `flash-stake` | It won 2 of 10 seats, and then 1. Its money came back 32 slots after their term, with a lock of 30 | It won 2 of 6 seats for 0.0007 TSR, had its money back in the next block, and finality never moved again |
| `silent-seats` | 5 silent keys were seated, and then 4. At most 3 of 10 seats were dead at once, and it ended when 4 had been evicted | |
| `stolen-key` | The thief moved nothing, and burned 1% of the stake with 10 seats, and 1.2% with 9 | |
| `foreign-evidence` | Both clients refused all 20 reports | |
| `forged-history` | `kestrel join` refused the expired checkpoint | |

## The costliest blocks

One run of each, at a load average of 20 to 60, so times are high and vary by a third. A cell is the block's median time, and in brackets
how many times the time and the disk of the transfers it took. 2,000 transfers took Kestrel 39 to 125 ms and 4 MB, and Ordo 282 to 479 ms and 44 to 84 MB.

| `costly-blocks` | Kestrel | Ordo |
|---|---|---|
| Transfers with odd signatures | 169 ms (2.6, 1.0) | 822 ms (2.8, 1.1) |
| The same, on the first version | 338 ms (3.7, 1.0) | **3,701 ms (9.5, 1.1)** |
| Transfers with sr25519 signatures | 161 ms (2.9, 1.0) | 830 ms (2.1, 1.0) |
| Batches of keys with odd proofs | 289 ms (3.4, 0.6) | 956 ms (2.3, 0.5) |
| Bad proofs, under odd signatures | 193 ms (3.6, 0.7) | 1,143 ms (2.4, 1.9) |
| 16 MiB of memory each | 102 ms (1.8, 0.2) | 1,435 ms (3.3, 0.0) |
| The worst of the other six | 120 ms (1.5, 1.5) | 388 ms (0.9, 1.1) |

Those are from before writes paid a toll (spec H5). `deep-trie` then took Kestrel 8.9 times the disk of the transfers, and 25 times at the first prices.
It is now withstood: [the results of floods](past-floods.md#attacks) have both attacks again.

`costly-programs` was **breached** in the run below: Ordo took over half a slot for signatures. At 31c72373, on a VM to itself, it was withstood, but only just: Ordo took 2,939 ms and Kestrel 2,646 ms, and each 3.3 s at worst.

| `costly-programs`, 2.8 × 10^9 fuel | Kestrel | Ordo |
|---|---|---|
| Bad Ed25519 signatures | 2,689 ms (3,779 at worst) | **3,258 ms** |
| Bad sr25519 signatures | 2,751 ms (3,603 at worst) | **3,378 ms** |
| Branches that cannot be predicted | 1,917 ms | 1,188 ms |
| Hashes | 1,481 ms | 1,615 ms |
| The worst of the other six | 742 ms | 1,289 ms |
| **A tenth** of a block of loads that miss the cache, which is not judged | 13,327 ms | 12,649 ms |
