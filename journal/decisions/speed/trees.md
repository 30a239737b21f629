# Trees that form by themselves

*2027-01-10*

**The problem.** [On 600 validators](../../runs/where-the-time-goes.md) a payment took 225 to 265 ms to reach an author in another region, where the links need 40 to 100. Votes took 260 ms against 145.
Each validator sent 2,400 packets a second at any load. [Tuning the mesh](near-peers.md) had won back little, since what remained was hops through busy threads.

## The options

A model had compared these at 4,000 payments a second, with an Ordo three times quicker than it then was. The figures are its p99, calm and around a crash of 30%.

| Option | Model | Verdict |
|---|---|---|
| The mesh | 1.50 s; stalls | It stays, as the fallback |
| A tuned mesh, with payments sent straight to authors | 1.34; stalls | It must dial every author |
| A grid for votes, BLS, UDP, overlapping rounds | No gain | Not built |
| Eight roots in each region, named by operators. Each node dials four | 0.94; 1.54 | A network must work with no settings. A root would have 100 callers, and both clients would need to dial |
| One self-repairing tree in each region, with eager push and no dialling | Not modelled | About 5.7 hops on paper, and one stalled node delays a region |
| Two tiers, with every hub a peer of all near hubs | Not modelled | Three hops, but about 3,700 messages a second at each hub on paper, and no bound where one region is large |
| **Roots, hubs and leaves, with two parents each** | | Chosen: [N17](../../../spec/network/trees.md) |

It has five hops where the model's had four, since a vote rises through its parents. In return a leaf needs only to choose among its peers, so Ordo, whose main thread executes blocks, is only ever a leaf.
Three levels with names cannot form a ring, and need no count of depth. A node lists only the roots that are its own peers, so nothing stale circulates.

**Judging a parent** needed no new message. Peers go on sending their own prevotes directly, which costs 24 small messages a round. Those are a sample of what the parent should carry, and they keep a twin audible.

## What it gains

One run each, on the same 213 hosts, at `ec684f290`. [The runs' page](../../runs/where-the-time-goes.md) has the rest.

| 600 real validators | Mesh | Trees |
|---|---|---|
| At 2,000 a second: a payment's wait, median; p99, s | 0.81; 1.14 | 0.71; 1.03 |
| Of the median: until its block, spreading, voting, ms | 377, 76, 295 | 310, 73, 276 |
| An Ordo's cores, and packets sent a second | 1.31; 2,366 | 1.10; 826 |
| A Kestrel's, on average | 0.87; 2,419 | 0.88; 2,851 |
| Around a crash of 30%, p99, s | 2.59 | 1.70 |
| At 4,000 offered: finalized a second; refused | 3,567; 22% | 3,497; **36%** |
| In the burst of 8,000: finalized a second | 4,007 | **3,048** |
| 8 to 18 s after the load fell to 2,000: p99, s; refused | 1.10; 0% | **2.39; 12%** |

So the trees win below the ceiling and in a crash, and lost above it. Most of the gain is the payment's way to its author. Voting gained only 19 ms, and spreading nothing.

The trees had formed 30 s after genesis: 18 or 19 roots, and about 145 hubs. At 2,000 a second a root took 1.41 cores and sent 66 Mbit/s in 9,900 packets. A hub took 0.85 and sent 20, and a Kestrel leaf 0.84 and 4.

**Each step, simulated,** once each, by `bin/lab sim scale --validators 210 --full-nodes 9 --via-full-nodes --preset fast --slow-percent 30 --leaf-percent 65 --rate 300`:

| | Submit to finality, median; p99, ms | Messages received in a slot: a leaf; the mean | Fed |
|---|---|---|---|
| The mesh | 679; 965 | 428 | |
| Trees, with everything sent every 10 ms | 630; 882 | 278; 359 | 86% |
| Children get votes every 20 ms and at a quorum, and payments every 40 unless they author next. Quiet peers get no headers. Leaves dial for hubs | 636; 920 | 175; 279 | 95% |

## Bad relays

Simulated, once each, with 60 validators of 12 peers at 150 a second, for the 12 s from when every root turns bad (`--roots`). The figures are from the slot's start to finality, in ms. The mesh alone gave 320; 395.

| Every root | Median; p99 | Payments lost |
|---|---|---|
| Is honest | 321; 397 | 0 |
| Stalls | 330; 679 | 0 |
| Holds everything for 300 ms | 339; 755 | 0 |
| Shows votes and sends none | 339; 788 | 0 |
| Leaves out two members in five¹ | 358; 583 | 0 |
| Leaves out one payment in ten¹ | 321; 397. Payments' p99 rose from 837 to 987 | 0 |

¹ At `ec684f290`, before the change below, and with roots that treat their peers in the mesh as badly.

`bin/lab sim --only trees --runs 30` broke no promise, with twins, dissenters, and liars that pose as roots. That was before the last changes. After them, so did 6 runs with `--pairs`.

## Wrong guesses

- **We let a node rely on a parent as soon as it said that it gave.** With stalling roots, nodes went from one bad parent to the next, and the median was 960 ms. Now a node keeps the mesh until a parent has delivered a round. That run's roots also withheld from their peers in the mesh, so the 960 overstates the gain.
- **We counted a parent's bitmap as delivery,** and then its bitmap of what we had shown it. A liar gets both for nothing. Only votes that it has sent count now.
- **We expected a root to send 65 Mbit/s at 4,000 a second.** It sends that at 2,000. The busiest node sent 107 at 4,000 and 168 in the burst, and the target allows 100.
- **We had a node give up its role as soon as it shed load.** At 4,000 a second ten of eighteen roots did so within 10 s, and half of the Kestrels fell back to the mesh, which costs more. A role now outlasts 4U of strain, and a parent no longer stretches its pauses.
  **That is not shown to help.** A simulated overload of 60 validators did not stage the cascade, and gave 863; 1,324 ms for a payment before, and 864; 1,329 after.
- We took a node to have 34 peers. The simulated ones have 24, so one leaf in five had no near hub until leaves dialled for one.

## Under load

The logs of the run on 600 show a chain. In the ten seconds in which the load reached 4,000, nodes dropped 371 parents as late, and lost 577 that withdrew.
A root was late, so its hubs dropped it. They found no other with room, and so became leaves, and each sent 14 children to the mesh. The mesh was slower still: voting took 527 ms there, against 457.

| Change | Its own gain |
|---|---|
| A hub keeps a late root unless it has another, and uses the mesh itself meanwhile | With every root stalling, no hub withdrew. Leaves were fed for 74% of the time in place of 52% among 45 simulated validators, and 78% in place of 72% among 60. Finality was no quicker |
| On a busy chain a parent is late after 2T/5, not T/5, and a role outlasts a wait of T/10, not T/25 | **Not measured.** No simulation that we could afford makes roots queue, and no test covers it |
| Peers that came only for the trees do not count toward a quorum at hand | Among 27, a root's own children gave it a quorum, so it stepped down, again and again. Fed rose from 74% to 100% |
| No two witnesses have one key | `bin/attack bad-roots` took all three places with one key. Its payments' p99 was 5.7 s before, and 3.1 and 3.4 s after, in slots of 3 s on crowded cores |
| Five places at a root in place of seven, to spare its link | **Not kept.** Among 210 simulated at 300 a second a root sent as much, 499 kB a slot against 500, fed fell from 98% to 95%, and the p99 rose from 919 to 1,048 ms |

All that were kept, with [giving way](giving-way.md), took 48 simulated validators on 1.3 cores each at 3,300 a second from 56% fed to 71%. A payment's wait went from 824; 1,123 ms to 803; 1,095. Each figure is from one run.

We had lowered the bound of `treesFormUnasked` from 0.8 to 0.5 on measuring 0.75. The bound was right, and had found the third row's fault.

**The attack is one-sided.** An Ordo does not take eight connections of one key to make it central, so it goes on asking, and its votes are pushed to the Kestrel anyway. That Kestrel lacks nothing, and often keeps the root. Only the simulator shows it leaving one that holds up its votes.

## Not built

**Checking only a quorum's votes.** The votes beyond it are always the same slow members', whose twins and standbys must still hear them. All of a Kestrel's checking is now 0.09 cores, so a third of that is the most to gain.

## What stands in the way

- At 4,000 a second it is not the network. An Ordo sealed its block 188 ms into the slot, and 11 slots of 70 were lost.
- At 2,000 the p99 is 1.03 s, against a limit of 0.80. From two thirds importing to finality is 241 ms, against 145. Each of the two phases has five hops, two of which wait for a tick of 10 ms.
- A root's link. About half of what it sends does not depend on the load, and is mostly votes, to up to 18 children and 18 roots. Sending a second child only what its first parent has not is the next thing to try.
- Whole payments are pushed with no regard to the receiver's room, where offers waited for it. That may be why the burst went worse. We did not trace it.

## What other dice found

The trees' messages take throws of the simulator's dice, so every numbered run is now another run, also those that tests replay. `6f80a721d` tried to bring the old ones back, by giving the feature only to runs of `--only trees`.
There, `bin/lab sim --seed 1` breaks "durable before sent" in runs 12 and 239, with no trees in either. We took that commit's change back, so CI does not play those two runs. They showed [a real fault](../../bugs/fixed/pass-with-unsaved-rounds.md), which is mended.

## A pause that was not the network's

A rolling upgrade on the fast preset once paused finality for 3.66 slots, against a promised three. The pause came 17 s after the last restart, at the block that enacted a new program.
On crowded cores that block took 270 ms to build, and 140 to 760 to import, where others took 20 to 70.
