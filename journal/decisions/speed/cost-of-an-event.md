# At 300 tx/s a node pays for events, not for transactions

**Problem.** A Kestrel validator took 0.22 to 0.29 cores, where signatures and execution need about 0.06.

**Profile.** 28 mixed processes on 16 cores. These are sampled ms a second, which come to about two thirds of what the kernel counts.

| Node, in its second minute | JIT | `consensus` | `network` | `admit` | `journal` | All |
|---|---|---|---|---|---|---|
| Two validators, before | 28, 31 | 41, 44 | 29, 36 | 22, 21 | | 146, 156 |
| After | 23, 19 | 32, 33 | 22, 20 | 22, 19 | | 125, 115 |
| Two wallets' nodes, before | 82, 62 | 52, 66 | 55, 68 | 10, 36 | 53, 67 | 395, 434 |
| After | 23, 23 | 38, 41 | 30, 33 | 9, 16 | 41, 45 | 284, 299 |

The profile is flat: no part of the engine has over an eighth of its thread. Each message wakes two or three threads, whose code is not yet optimized. In the first minute the JIT takes over 120.

## Fewer events

"After" has all of these, and keepers that no longer push their copies whole. We did not measure them one by one.

- Offers gather for 4T/5, not 2T/5. In a slot's last T they go ten times, not thirty, and a wallet's own payments twenty times.
- A wallet's node asks for copies at most 25 times a second, after a burst of as many. Pacing by the number of open payments let one address's backlog delay another's payment, which a test caught.
- An idle loop ticks every 200 ms, not 50.
- Votes, heartbeats, proofs and justifications are checked through `SignatureBatch`.
- The rehearsal has 400 tx/s and 120 keys, so that the start cache knows which methods are hot.
- The JDK's ciphers are optimized early, since only then do they use the AES instructions.

A few more payments may just miss a block. The median was about 25 a slot in one run, against about 10 in the first baseline.

## The JVM's flags, all rejected

Two validators each, in one network. Cores, as the mean of the two:

| | 0 to 45 s | 45 to 100 s | 100 to 150 s |
|---|---|---|---|
| As shipped | 0.40 | 0.23 | 0.22 |
| The serial collector | 0.36 | 0.21 | 0.22 |
| Less inlining | 0.31 | 0.22 | 0.21 |
| Without the cache's profiles | 0.42 | 0.24 | 0.23 |
| The JDK's own thresholds for the quick compiler | 0.37 | 0.22 | 0.23 |
| Only the quick compiler for the engine, Netty and RPC | 0.33 | 0.22 | 0.18 |
| Only the quick compiler (one node) | 0.30 | 0.26 | 0.25 |

Two of these save a fifth of the first minute. But both give up peak speed, which a node needs for months and at 4,000 tx/s, and we did not measure how much.

## The start

A validator with 60 keys that had been down for a minute voted 17 s after its start, before the signing rules were shortened. It listened at 2.5 s, imported its first block at 7.3 s and had caught up at 10.9 s. The rest was the wait for its claim to be final.
In a trace of a shorter restart nothing was idle: the first events took up to 185 ms each, in the interpreter. About 800 classes miss the start cache because their jars, Bouncy Castle's and Corretto's, are signed. We have not tried stripping the signatures.

## Later: a node pays for being woken

**Baseline.** `regions-53` with four quiet full nodes, from 72 to 102 s, alternately on 32 idle cores, with seeds 1 to 3:

| | `25bae47e` | `4c4be946` |
|---|---|---|
| p99 from 30 to 100 s | 39.1, 21.0, 18.1 s | 26.2, 7.8, 8.7 s |
| Slot start to finality | 3.5, 2.4, 2.8 s | 2.0, 1.5, 1.6 s |

The 26.2 s followed an orphaned block. Earlier, from 88 to 124 s and without the quiet nodes, `6f9760f5` had a p99 of 8.3, 7.8 and 7.6 s, and its Kestrel validators took 0.24, 0.21 and 0.21 cores.

The rest is from 25 mixed processes on 12 cores, one run each, in sampled ms a second during a node's fourth half-minute.

| | `consensus` | `network` | `admit` | C2 | All | Messages a slot |
|---|---|---|---|---|---|---|
| A validator that keeps no copies, at `4c4be946` | 41 | 32 | 20 | 27 | 150 | 660 |
| With [six suppliers of votes](few-suppliers.md), and one Status a slot | 36 | 28 | 22 | 29 | 145 | 450 |
| A resting full node, at `4c4be946` | 12 | 7 | | 13 | 62 | |
| With the same | 10 | 5 | | 10 | 52 | 68 |

**A wrong guess.** We expected a third fewer messages to cost a third less, and those two threads saved an eighth. Votes come in bursts, and the later ones of a burst are cheap.
The kernel's counts showed what does cost: each of the two threads takes about 0.3 ms for each time that it is woken, on a validator with 100 wake-ups a second and on a resting node with 15.
We take that to be cold caches, with code that still counts its branches, but had no hardware counters to show it. Under a fifth is in the kernel.

| Change | What it gains |
|---|---|
| A Status or an Announce with no news starts no search for what to fetch | That search was 5 ms a second on every node. One still follows within T/2: without it three tests failed, since a Status also lets consensus settle |
| A new head alone waits 2T for its Status (N3) | From 2.2 to 1 for each peer and slot, in a network of Kestrels |
| No hop holds a transaction for more than half of the time to the next slot | By arithmetic, 14 offers a slot for 18, and 17 pushes for 30. As many just missed a block as before: 16 of 1,800, for 15 |
| A keeper reports a batch of copies in one event | Half of its 525 such events a slot. Keeping for a busy wallet's node still costs a validator 85 ms a second |
| `Hash` has its own `equals`, and two listeners skip most events | They were a tenth of `consensus` with 500 ms slots. Not timed afterwards |

### Inlining, looked at again

Two validators each, in one network of Kestrels at 300 tx/s. These are the kernel's ms a second.

| | 0 to 30 s | 150 to 186 s | Of that, C2 |
|---|---|---|---|
| As shipped (one node, since the other kept copies) | 361 | 116 | 30 |
| **Less inlining:** 6 levels, 80 bytes if hot, 700 if compiled | **264** | **94** | 8 |
| Optimizing after 2,500 calls, not 30,000 | 507 | 104 | 30 |
| Both | 328 | 85 | 8 |
| Only the quick compiler for the engine, Netty and TLS | 330 | 107 | 20 |
| The serial collector | 350 | 103 | 20 |

Less inlining made no thread slower, so we took it after all. With earlier optimizing too it saves 9 more, but the first half-minute is where cores run short.

### What is left

A validator is woken about 80 times a second on `network`, and 90 on `consensus`. Six messages a slot for each peer cannot go: two votes, a bitmap or two, an announcement and a Status.
We did not build polling the sockets only every few milliseconds, since at these rates it would gather one or two messages, and delay every hop.

### The closing comparison

[The results](../../../docs/results/network.md) have the table. This is its seed 1, in the kernel's ms a second.

| | `consensus` | `network` | `admit` or `ahead` | `verify` | JIT | All |
|---|---|---|---|---|---|---|
| A validator of `25bae47e` | 68 | 62 | 52 | 13 | 78 | 321 |
| Of `920b2b56` | 38 | 29 | 32 | 17 | 23 | 159 |
| A quiet node of `920b2b56` | 9 | 5 | 22 | 4 | 29 | 120 |

**The quiet node misses 0.08.** In the smaller network it took 0.056 from 88 to 124 s while the vector lanes were still warmed in its first seconds, and 0.108 once they were warmed later, to spare the start.
That profile had `warm-lanes` at 15, the JIT at 35, and `ahead` doubled by the libraries. The threads above look the same, but we did not profile these runs. A validator's `verify` would likewise be 5 with the lanes.
We did not try warming them in between. We should have measured a later window, and had no time left for one.

**Finality** is at its limit of 1.1 s. A quorum has imported 0.7 s into the slot, of which 0.55 s is Ordo's import. In the smaller network a Kestrel precommitted 50 ms, and finalized 29 ms, after a quorum's votes could first have reached it.
So gossip has little more to give. [What we tried on spreading](few-suppliers.md#spreading-a-block) gained 40 ms on Kestrel's blocks.
