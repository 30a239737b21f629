# The whole network, on many machines

*2027-01-08*

**The question.** One machine of 32 cores holds about fifty loaded nodes, and nearly each is a peer of every other. So it cannot say what many hops, real links that lose packets,
and 600 separate voters add to the wait. Nor can it say whether 3,600 nodes find each other, at the start, after a power cut or after a partition. We first rehearse on 15 hosts, to learn how many cores the whole needs.

[The results](../../../docs/results/scale.md) have the last large run. This is how we came to it.

## What the lab needed

- **A ramp,** since a cold JVM cannot take the full load. We did not measure the large run without it.
- **A smaller record on each host.** On the fast preset the votes alone are 140 kB a second, compressed. Twelve listeners now hear a twelfth of the members each, and two hosts keep each body and each vote.
  The second copy was needed: one host was so slow that it fetched 4 of its 12 blocks.
- **Lost hosts.** Their nodes count as down from their last sample. The first rehearsal lost a host at its start, to a port that was taken. No large run lost one.
- **`nice` for full nodes.** Twenty on a host import each block at the same moment, which fills its cores for two seconds just when the validators vote. The other choice was separate hosts for validators, which would have had nine each, and was not tried.
  The price is that full nodes starve first.

The judge and the checker took under four minutes for 3,600 nodes, on four cores.

## Rehearsals

These had 15 hosts of 8 cores, and 60 validators of ten keys. Each row is one run. The first hosts lacked AVX-512 and the second had it, so the two builds are not compared alike.
The `-tenth.toml` files have since been laid out for 18 hosts, and have not been run so.

| Build | Run | Result |
|---|---|---|
| `4c4be946` | 360 nodes | Void: the lost host took the upgrade, a sixth of the load and the only copy of some bodies. Calm p99 7.5 s. Restarted full nodes missed the checker's deadline |
| | Fast, slots of 400 ms and a backup after 200, 1,000 a second | p99 4.9 s. Ordo took 400 ms from receipt to import, and 14% of the slots lost their block |
| | The same with Kestrel alone, once warm: BBR; then `cubic` with no slow start after idling | 1.8; 1.25 s. Warming up took 70 to 85 s |
| Shortly before `49f8d6f2` | 360 nodes | 7.19 s calm, 7.43 s with 27% down, 8.5 s from the heal. Failed: 13 full nodes caught up too late |
| | Fast, slots of 500 ms and a backup after 250 | 2.39 s at 1,000, and 4.3 s at 2,000 |
| | The same, with a backup after 300 | 1.45 s at 1,000, and 4.6 s at 2,000. It passed the checker, which the other fast rehearsals were not given to |

- **Votes cost far more with 25 to 40 peers than among 18 processes.** With almost no load, a validator took a core and sent 1 MB/s, five times the signatures' own size.
- **A fork feeds itself.** Ordo imports both blocks, builds its own late, and so makes the next backup race. The preset's backup moved to 300 ms for that.
- **BBR suits these links badly.** They are idle between bursts, so we saw it pace them at 1.6 Mbit/s, some with a window of four packets. We chose `cubic` on that and on one pair of runs.
- **Catching up is bound by CPU.** We kept the deadline of 90 s, the load and the outage, and gave the restarting nodes 0.58 cores each in place of 0.33.
  After the first rehearsal we also moved the cut 12 s later, since it had begun within the outage's window.

## The first large run

This is one run of `49f8d6f2`, with seed 1, before the changes that the fast preset's figures include. No transaction was lost, and every check of safety held. **But it failed the history checker.**

| `many/whole.toml`, 300 transactions a second | Must | Aim | Measured |
|---|---|---|---|
| p99 with 1% of the validators offline, over 60 slots | 8.5 s | 7 s | **8.32 s** |
| p99 while 30% lose power for 60 s across an upgrade, until 90 s after the last host restarts | 11 s | 8 s | **9.48 s** |
| From the heal of a region's 60 s cut to the finality of a new block | 12 s | 8 s | **15.6 s**, a miss |

**The checker** found all 200,067 transactions finalized once, and 124 violations, all of the promise that each node finalizes within 90 s.
Before the cut, 116 nodes had such a pause: 114 full nodes and two Ordo validators. All were on 14 hosts that had no idle core at the time, and 98 were catching up after the power cut.
When the run ended, 75 s after the heal, 100 nodes had yet to finalize again. A node that is short of CPU falls ever further behind.

**The heal** waits for the cut-off region to execute the other side's blocks, since no quorum can do without it. The slowest 4% of the validators had imported them only after 18 s.
The first new slot also began 3 s after the heal, and its block was a backup's, 2 s late.

### Where the wait and the cores go

| Median; p99 | 3,600 nodes, 1% offline | The same, 30% down |
|---|---|---|
| Waiting for a block | 3.52; 6.83 s | 3.46; 6.82 s |
| Building it | 0.09; 0.97 s | 0.12; 0.83 s |
| Spreading | 0.16; 0.35 s | 0.18; 0.42 s |
| Importing, at the wallet's node | 0.07; 0.33 s | 0.07; 0.30 s |
| Voting, which includes waiting for Ordo's voters to import | 0.89; 1.27 s | 1.41; 3.68 s |

| Mean for a node: Kestrel; Ordo | Validator, 1% offline | Full node with no wallets |
|---|---|---|
| Cores | 0.20; 0.30 | 0.09; 0.17 |
| Its own memory, MB | 790; 340 | 860; 320 |
| Sent, kB/s | 400; 250 | 64; 28 |

**A rehearsal failed too.** It had 360 nodes on 15 hosts, so 24 restarted together on each that lost power. Thirteen Ordo full nodes then took 94 to 107 s to catch up, which is why such hosts got fewer nodes.
Its three figures were 7.19, 7.43 and 8.5 s.
Its musts were those of the time. Nine of its hosts lost over two cores to other tenants.

## What the full size added

| Medians from the slot's start, unless said | A tenth | Whole | Fast, a tenth | Fast, whole |
|---|---|---|---|---|
| A validator has the block | 0.20 s | 0.26 s | 0.13 s | 0.22 s |
| An Ordo validator has imported it | 0.64 s | 0.89 s | 0.25 s | 0.44 s |
| Final at a wallet's node | 0.93 s | 1.22 s | 0.47 s | 0.82 s |
| From submit to the building of its block, 1st percentile | 0.23 s | 0.39 s | 0.06 s | 0.13 s |
| An Ordo validator's cores | 0.22 | 0.30 | 0.91 | 1.11 |
| A Kestrel validator's | 0.19 | 0.20 | 0.75 | 0.85 |

So hops add under 0.1 s to a block, and a little more to a payment. Discovery was no trouble: every node had at least 12 peers. With Kestrel alone, 600 separate voters finalized 0.55 s after the slot's start.
Most of the rest is Ordo on slower hosts. With 30% down a quorum needs 401 of 420, so it waits for nearly the slowest of them, and finality took 2.2 to 3.9 s.

## Wrong guesses

- **That 15 hosts would show what 180 are like.** We sized for the mean host, which was then half idle. But some were nearly twice as slow, or lost half their cores to other tenants, and the stalls that we traced were all on such hosts.
  Next time, measure each host first, and replace the slowest tenth.
- **That a longer slot would give Ordo room.** At 700 ms it still took 1.04 cores against 1.11, and the median did not move. So its cost does not follow the number of rounds. We suspect the number of messages and peers, and have no profile.
- **That the simulator would tell us first.** It has no fast preset at this size, and a patched copy did not finish 600 validators in 400 s on two shared cores.

## What is left

An Ordo validator that is short of CPU keeps its 35 to 55 peers while it falls behind. Some took one to two seconds for a block of under 100 transactions, and ended three minutes late, never having been heard to vote.
With Kestrel alone, nine validators were never heard either, and we have not traced why. A node that is far behind should spend its time on importing alone. That, and a profile of Ordo among 600 voters, come before another large run.

The rehearsals took 74 core-hours and the large runs 834, of which 86 went on starting the hosts and sending them the build.

## Again, with Ready and a threaded Ordo

*2027-01-10*

**The question.** The last run missed 7.5 s, 9 s and 12 s, for a backup's late turn and for Ordo's slow imports. Both have been worked on since, and one machine cannot hold 3,600 nodes. Are the three met now, and if not, which phase is late?
Ordo now has several threads and more memory, so we first rehearse on 18 hosts, to see that 25 nodes still fit on one.

**The rehearsal** was of `aaa3bdf2b`. We gathered it while nine of its records were still on their way, so it has no figures of waiting. It did show that an Ordo had grown from 340 MB to about 1,000 after nine minutes, and was still growing.
With one cache of pages for all its threads, at `0f0f39815`, the medians after thirteen minutes were 714 MB for a validator and 651 for a full node.

**The large run, of `0f0f39815` with seed 7603, is void, by our own mistake.** These hosts take the ports of outgoing connections from 16,384 up, and the lab's 3,600 nodes listen on ports up to 22,900.
So on 55 of the 180 hosts a port was taken, and the lab would not start there. On the others 22 more nodes exited as they started; 17 said that a port was taken, and five lost their logs in the power cut. We looked at two hosts during the run, and both were sound.
The rehearsal's 360 nodes all had lower ports. Next time, give `--port 4000`, and ask every host for its first line before slot 0.

| What ran | |
|---|---|
| Nodes | 2,458, of which 411 were validators. So a quorum of 401 needed nearly every one |
| From 90 to 450 s, 69,968 payments | Median 5.1 s, p99 8.35, longest 9.3. All were finalized |
| The power cut | It took the quorum, so it shows nothing. One wallet's host saw finality again 15 to 25 s after the restart |
| The heal | That host saw finality again after 7 to 17 s |
| The history checker | We stopped it after eight minutes, since a third of the record was missing |

The three figures are therefore still unanswered. The rehearsal took 28 core-hours, and the void run 433.

## A third time

*2027-01-10*

**The question** is the same, and still needs more nodes than one machine holds. There is room for one large run, so it will be of the release's code, and `limits.toml` will run on the same commit.
A rehearsal on 18 hosts comes first, while there is still time to change the code. It asks whether this build passes the checker when 30% lose power and a region is cut off, and what the heal waits for.

**The rehearsal,** of `d0e2cd2a` with seed 7701, passed the checker, and took 29 core-hours. Its three figures were 6.87, 8.49 and 9.8 s.
After the heal the first foreign block came in 2 to 3 s. An Ordo then took 400 to 900 µs to import a payment, and a Kestrel 60 to 100. Ordos on the larger side spent 3 s on the other's losing fork, and then imported three rival blocks in the order of their arrival.
With 30% down, the slowest payments spent 2.5 s waiting for votes.

**The large run,** of `afa24df7` with seed 7704, gave 6.85, 7.39 and 10.6 s, against the first run's 8.32, 9.48 and 15.6. [The results](../../../docs/results/scale.md#600-validators-and-3000-full-nodes) have its stages.
A backup's late turn is gone from the calm tail: the p99 of the wait for a block fell from 6.83 s to 6.13. With 30% down, the p99 of voting fell from 3.68 s to 1.55. The hosts differed, so neither is one change's own gain.
The promise that failed the first run, that each node finalizes within 90 s, held.

**It failed the checker, by our own mistake again.** A host gives its nodes 8 GiB, and 25 of them had filled that after 190,000 payments, at about 330 MB each. The first run had fitted, with as many payments, and we did not find which files have grown since.
The rehearsal was four minutes shorter, and we had looked at its memory but not at its disks. The first host's nodes stopped at 679 s, and the rest from 704 s, a moment after finality had resumed. Each client stopped with the cause in its log, where the log still had room. Kestrel had warned of a low disk 10 s before.
RocksDB's Java binding also printed a stack trace, `Illegal value provided for BackgroundErrorReason: 5`, when it began to recover from the failed write.

The outside faults came late: the power cut took from 464.5 to 471.6 s, the cut began between 634 and 638 s, and the heal between 695.5 and 699. The heal's figure runs from 693 s all the same.
The run took 430 core-hours, which left too few for another.
