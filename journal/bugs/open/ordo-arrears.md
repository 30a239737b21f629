# An Ordo that is short of CPU, and its rising memory

*2027-01-09*

**Problem.** In the large runs, an Ordo that was short of CPU fell ever further behind. And in an hour on the fast preset its memory rose from 244 to 358 MB.

**Result.** Both causes were found, and mends were written. They were too late for the day's full tests, so **they were not merged that day.** None has run beside Kestrel.

Both mends have since been written again, and merged. See [as merged](#as-merged). The slices were not enough, so it now [rests too](#resting-after-all).

## Falling behind

An import got one slice of 8 ms in each turn of the event loop, and all else took as long as it needed. The less CPU the process has, the more messages wait in each turn, so the import's share falls too.
At 1,000 a second on a third of a core, a block that takes 93 ms on two cores took 3,059.

`npm run feed` played a relaying full node 96 blocks of the fast preset, at 500 a second with 600 voters. From block 12 it shared one core with two or three busy loops.
Each cell is **one run** on a busy 32-core AMD EPYC VM. The builds ran side by side on different cores, and not alternately.

| | A third of a core: head; final | Median time to finality, s | A quarter: head; final |
|---|---|---|---|
| As it was | 60; 60 | 17.1 | Not run |
| Growing slices | 94; 94 | 2.0 | 45; 45 |
| The same, and resting | 90; 89 | 4.1 | 68; 47 |

- **Growing slices.** The slice of a block that others have voted for is as long as the wait before it, up to 64 ms. It is four times that once the node has had a block to execute for 2 s, while more than 2U below a decided one.
- **Resting.** Meanwhile the node also says round 0, wants nothing, and ignores votes. A pair's node, or one with a key that is not admitted, must go on listening.

We would take the slices alone. Resting imports more on a quarter of a core, but does not keep up there either, and was worse on a third. It also needs a change to N13.1.
Neither was tried on a full node that rests anyway, and most of those that fell behind among 3,600 were full nodes.

## Memory

Three Ordos ran 3,700 slots of 100 ms, with 25 transfers in each. After a full collection, buffers still grew by 11 kB a block. Two heap snapshots, 1,850 blocks apart, say where. Each object is counted by its shortest path from the root.

| Holder | MB before | After | Its bound |
|---|---|---|---|
| The first header of each author and slot, kept as evidence | 6.5 | 22.4 | 8 MiB of headers' own bytes |
| Oversized pages | 4.4 | 13.4 | 32 MiB |
| Verdicts on signatures | 3.0 | 8.9 | 80,000 |
| Other pages | 47.9 | 50.2 | 16,384 |
| Counts of rivals | 0.3 | 0.9 | 131,072 |

The first is the leak. Each small header keeps alive a whole 8 kB slab of Node's buffer pool, so its real bound is hundreds of megabytes, and takes hours to reach.
No header of F's slot or an earlier one can become live, so the mend drops those headers and counts when F moves. It has a unit test, but the run was not repeated with it.

The chain's 8 MB a minute was not examined. Ordo prunes nothing final, states included.

## The thread

At 1,000 a second with 600 voters, on two cores shared with the feed, the thread was 61% busy. Signatures had 12 points of that, writing to sockets 3, and no function of our own had 1.
We saw no simple gain. Not checking precommits past a quorum would save a sixth of the checks of votes, and was not built.

## As merged

**Slices.** A backed block's slice is as long as the wait before it, up to 64 ms, and four times that once the block is 2U old. Resting was left out. `steps.test.ts` checks the lengths.
**No gain was measured,** since the fault did not show again. Fed as a full node with no key, `5d4a5efb` kept up as well as the new build:

| Transfers a second | Busy loops on its core | Blocks played | Final at `5d4a5efb` | Final with the slices |
|---|---|---|---|---|
| 500 | 2 | 48 | 48, 48 | 48, 48 |
| 500 | 3 | 48 | 48 | 48 |
| 1,000 | 2 | 64 | 64, 64 | 63, 61 |

The builds took turns on a busy machine, and each run ended half a second after its last block. The last row may be noise, or a small loss. So `starved-node-falls-behind` is open until a large scenario passes.

**Memory.** Headers kept as evidence go when F reaches their slot, which `reports.test.ts` checks. The counts of rivals keep their fixed bound. The long run was not repeated.

## Resting, after all

**How it showed.** The feed had no fault to show, but real Kestrels did. Two held 598 keys on the fast preset, at 300 transactions a second.
An Ordo with two keys shared one core with four busy loops, and was killed for 15 s. Each row is one run of 110 s, with seed 1.

| Build of both clients | Its last import | Blocks that the record shows final | The history checker |
|---|---|---|---|
| `5d4a5efb` | 60 | 189 | A violation |
| With resting | 215 | 210 | Passed |

**Cause.** Votes cost as much as blocks. Even in the second run, checking votes took 37% of the thread, and executing 29%.

**Fix.** A node that imports a block more than 2U below a decided one rests (N13): its peers send it no votes or transactions, and it checks none of the votes that still come.
It asks for a justification at once if a peer claims an F that far ahead, since old votes can keep its own F creeping.
Where finality waits for the node there is no such block. So an old block that extends the head, and has no rival, now gets the long slices too, backed or not.

**Two holes in the first wording of the rule** were found by reading:

- A node that rests hears no twin, while the waits of S6.2 and S13.2 run on its timer. So it signs nothing meanwhile, and those waits begin anew.
- One justification of a block that was given up (S12) would have made every node rest for good. So Ordo rests only within 2U of its own importing.

**Cost.** A validator with the CPU for blocks, but not for votes as well, votes only part of the time. In that run it rested eight times in 70 s. A call for a nonce [waits out the rest](../fixed/arrears-refuse-nonce.md).

**Tests.** The first four of `arrears.test.ts`.

**With less CPU it still falls behind.** In one more run, at the same load, an Ordo shared a core with four Kestrels, and got 6% of it. Its F was 82 when the chain's was 260.
Even while it rested it imported about one block a second, of the two that were made. It also imported nothing for 30 s between two rests.
A restarted Ordo once imported nothing for 83 s (`catch-up-misses-deadline`). No record of that run is left.

## Importing nothing

**Found by** those two runs, and traced by reading at `c66272a4`. There were three causes.

| Cause | Fix |
|---|---|
| It rested only once it was importing. But the bodies lay behind the votes in each connection, and until it rested it checked them all | It rests as soon as it learns of a higher decided block that is far ahead. If nothing comes of that, it stops after 5U, and that block does not make it rest again |
| It asked for the next justification only after finalizing the last, and the rest could lapse first | It asks once its peers claim to be further past that block than its head is below it. The rest runs on the clock that stands still while the process is too late to read |
| Votes were checked as they were read, so a slow node read ever older messages, and saw no Status that told it so | New votes get 32 ms of each turn of the event loop. A vetted peer's others wait, and once they are five rounds behind its Status, all but the last rounds are dropped |

We thought of dropping the votes of any connection that has a backlog. A flood of transactions could then have stopped finality, so only rounds that their sender has left are dropped.

Two Kestrels held 597 keys on the fast preset, at 200 transfers a second. Each build then had one key, and was held by short stops to 0.13 of a core, which is what a resting full node used. They ran side by side, once, for 80 s.

| | Longest time with no import | Longest wait for finality |
|---|---|---|
| `c66272a4` | 12.8 s | 16.9 s |
| Mended | 3.7 s | 8.4 s |

**Cost.** A justification of a block that was given up (S12) silences each Ordo that gets it for 5U, once in each run of the process.

**Tests.** The first two of `arrears.test.ts`, the last of `sync.test.ts`, and `deferred.test.ts`.

### With a sixteenth of a core

Those three fixes were not enough. In `fast/starved.toml`, with its strong nodes squeezed onto two cores, Ordo got 0.07 of a core. It twice imported nothing for 21 s, and finalized nothing in the last 90 s.
A probe in a second run showed why: it was reading its connections up to 73 s late, so each answer took up to a minute.

| Cause | Fix |
|---|---|
| Reading rests after 24 ms by the clock, which was about 2 ms of CPU, and each rest lasted for a whole slow turn of the event loop | After a rest that overran by over 64 ms, vetted peers are read for as long, up to 256 ms |
| Until it had read its proof, it went on asking four peers for every vote, and eight for transactions | While it is late for over half of each U, and its head is over 2U old, it wants votes from one peer, and only reports |

The next run also had only two strong nodes, and lasted for 90 s, so it is no like-for-like comparison. Reading was up to 27 s late, and then came back to 2 s. The longest time with no import was 11 s, and the checker passed.

**Cost.** Such a node pools and relays no payments meanwhile. **Tests.** The first two of `swamped.test.ts`.

**Open: it still falls behind there,** by 66 s at the end of that run. While it rested, executing had 23% of the thread, and checking justifications 24%.

### An attempt that failed

Two Kestrels held 598 keys on the fast preset, and made two blocks a second, at 300 payments a second. An Ordo with one key shared a core with a busy loop, at a lower priority, and got 0.085 of it.
Each row is one run, with seed 1, and a profiler was on for the 55 s in which its shares were taken. The checker passed all three.

| Build | Executing | Checking justifications | Blocks imported a second |
|---|---|---|---|
| As it is | 36% | 16% | About 1.1 |
| Slices of up to 2 s, and no justification from among blocks if a mark is near | 32% | 16% | About 1.5, unevenly |
| Also none that was asked for, and came too late to be of use (`fbe90050`) | 50% | 4% | About 1.6 |

Most of those justifications answered requests that the node had repeated before it read the first answer. Sparing them helps, but it still fell behind, by a fifth of a second each second.

**Why it is left.** By the last row, executing alone would take 85% of a sixteenth of a core. The node must also read its peers, write its database, and keep the copies that they entrust to it, which took about a tenth of the thread.
So by arithmetic only faster execution can cure it. The attempt was removed, since it would change when every lagging node learns of finality, and mend nothing. Given its core back, the node caught up within 8 s, in the one run that lasted long enough to show it.

Blocks now run on [a thread of their own](../../decisions/ordo/ordo-threads.md), so the test of their share of the node's thread has gone. **The bug has no test now.** This shows it, in under two minutes:

```sh
bin/lab bench member --client ordo --rate 300 --slot-millis 500 --slowdown 10 --cores 1 --seconds 30 --lead-seconds 25
```

In one run on a crowded machine, once the measured part began, the node imported nothing for 14 s, and then for 27 s, though it rested for most of that. It missed every vote, and did not keep all its peers. It caught up within 10 s of the load's end.

**The cause,** from three more runs on a crowded machine. The longest times with no import were 13, 22 and 39 s. Two were profiled.

- The node is still cold, since 30 s on that host are 3 s of work. V8's four compiling threads took 26% of the process, the wire 18%, and the node's own thread 20 to 35%.
- That thread gave a fifth to its ticks, so it read its 34 peers more slowly than they wrote. The proof that would let it rest, and the next body, lay behind their votes. In the worst run it learnt that it was behind only after 36 s.
- Once it rested, by when the load had ended, it imported two to six blocks a second.

It may not rest without a proof, since finality could be waiting for its vote. A cure would ask for the proof on a new connection, which has no backlog. That was not built.

### Reading one connection first, which failed too

While swamped, the node gave one vetted peer a share of the thread of its own, so that an answer from it would not lie behind votes (`5f5e11f0d`). Each row is one run of the command above, with `--warm-up-seconds 14`, on a crowded machine.

| Build | Longest time with no import, s | Until it rested, s |
|---|---|---|
| As it is, with a profiler on | Over 32 | 37 |
| One connection first | 20 | 27 |
| And all the others held to a sixteenth | 26 | 38 |

None imported more than three blocks while it was slowed, so it was removed. The node's thread had 15 of the process's 60 ms a second, and spent a fifth of that on reading. The wire had 20, and V8's helpers 18.
So the order of reading is not the cause. A cold node with a tenth of a core cannot pay for 34 peers that are not quiet.

## Memory still rises

In [two long overloads](../../decisions/ordo/ordo-intake.md#memory-in-a-long-overload) V8's heaps were level, but the process gained 3 to 10 MB a minute to their ends, at 10 and 27 minutes.
It is not traced, and we do not know where it stops. It has no test, since it takes ten minutes to show.
