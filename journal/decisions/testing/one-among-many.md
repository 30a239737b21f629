# One validator among 599, and one node's highest rate

**The problem.** A network of 600 keys on one machine has a dozen processes, and a node's messages follow its peers, not the keys. So the lab's runs hid what a real
validator pays, and crowded cores overstated its times. Speed work needs one node, measured alone, under the whole network's load. [The guide](../../../docs/benchmarks.md) says what the two benchmarks do.

## Who plays the other 599

| Option | |
|---|---|
| A real Kestrel with 599 keys, whose messages a script passes on as 34 peers | The first study did this. Its chain has the real node's own delays, it needs the scenario's load as well, and the node under test never authors |
| Blocks prepared beforehand, as in `bench import` | Costs nothing during the run, but a block of the node's own makes all later ones useless |
| **The lab builds each block a slot ahead, and executes the node's** | Chosen. It takes 1.0 to 1.3 cores at 4,000 a second, and its blocks were on time in the median in every run below |

The genesis has a fixed time, and the node's clock is set to suit. So a large state is made once, and `rate` can sign its load beforehand.

## Turns to author

One key of 600 authors once in five minutes.

| Option | |
|---|---|
| Raise `ranks` to 60, and let the members ahead of the node fall silent (B8) | One key, and as many turns as we like. We designed it, and then found that a genesis allows six ranks |
| Search for a genesis that favours one key | Seven turns in 200 slots take a second of hashing, and eight half a minute (computed). Too few |
| **Give the node the keys that author most often** | Chosen, as `--keys`. One is the default. Ten made no difference that shows above the noise: the first two rows below |

## A slower host

A control group needs privileges. Busy threads on the node's cores slow a process with many threads less than one with few. So the lab stops and continues the process.

The first version took the process for stopped as soon as the signal was sent. It then reported 2.37 cores of a node that had two: the signal waits for a thread to get a core, and the
node ran on meanwhile. The lab now waits until Linux shows the process as stopped. The signals cost nothing that showed (791 µs a payment with them, and 819 without).

## What went wrong

- After a turn that the node had missed, the lab built a block of twice the size in 100 ms, fell behind, and blamed itself. It now spreads the rest over the next blocks, and announces a block before it signs the votes.
- The check of precommits failed a sound Kestrel. A node that is behind can finalize past its own round, and then precommits its finalized block (F3). The check allows that, once a quorum has precommitted that block.
- `rate` began at 200 a second, so its node was still cold after 30 s, and gave 6,600 where it now gives 9,400.

The checks have been seen to fail on an Ordo that authors a wrong root, and on one that votes twice. No planted bug makes a node follow a wrong root or store a wrong balance, so those two have not.

## First figures

A shared machine with a load of 80 to 120 on its 32 cores. The node had two cores, and the lab two. One run each, of 15 to 30 s after 16 to 30 s of warming up, at about `68a5dc88`.
That is before Ordo's work on threads. Two cores are too few: Kestrel's `consensus` waited for one for a tenth of the time, and its compiler was still at work. Times are ms.

| Client | Supply | Slot | A second | Keys | Prevote p50, p99 | Missed | Announcement p50 (turns) | Its block | Cores | Main thread |
|---|---|---|---|---|---|---|---|---|---|---|
| Kestrel | Mesh | 500 | 4,000 | 1 | 72, 135 | 0 of 59 | 55 (1) | 2,166 | 1.10 | 0.20 |
| | Mesh | 500 | 4,000 | 10 | 64, 117 | 0 of 54 | 80 (6) | 2,136 | 1.04 | 0.20 |
| | Mesh | 500 | 1,000 | 10 | 42, 63 | 0 of 31 | 34 (9) | 538 | 0.82 | 0.20 |
| With 2 million accounts | Mesh | 300 | 4,000 | 1 | 49, 112 | 0 of 48 | 37 (2) | 1,380 | 1.15 | 0.21 |
| Three times slower | Mesh | 500 | 1,000 | 10 | 4,400, 13,600 | 30 of 34 | All 6 missed | | 1.84 | 0.26 |
| Ordo | Mesh | 500 | 2,000 | 10 | 215, 319 | 0 of 38 | 160 (12) | 1,068 | 1.32 | 0.81 |
| | Feed | 300 | 4,000 | 1 | 12,400, 22,000 | All 66 | Its one missed | | 1.85 | 0.91 |
| Three times slower | Mesh | 500 | 100 | 10 | 357, 976 | 2 of 19 | 115 (11) | 46 | 1.62 | 0.82 |

The study's script gave 88 ms and 0.89 cores for Kestrel at 4,000, 39 ms and 0.58 at 1,000, and 207 ms, 1.13 and 0.71 for Ordo at 2,000. The times agree within 20%, or are shorter. The cores are 15 to 40% higher here, perhaps since the node also authors, and was less warm.
Its Ordo just kept up with 4,000 a second on a feed, at 260 ms and 1.57 cores. Here it did not. The emulated rounds wait for nobody, so past that edge the figures only say "behind": lower the rate to compare two builds.

`bench rate --cores 2` gave 9,447 a second, at 202 µs a payment and 1.91 cores, with a median wait of 1.2 s. The lab took 0.55 cores, so about 60 µs a payment.
It has not been run on more cores, nor either benchmark with `--commit` or on a state larger than 0.6 GB.
