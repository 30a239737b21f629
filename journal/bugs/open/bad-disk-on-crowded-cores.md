# Why `bad-disk` fails on crowded cores

**The question.** `bad-disk.toml` and `old-disk.toml` had each failed once on crowded cores, and nobody had looked at why. Did a node lose data, or answer wrongly?

**The run.** We did not have that run's seed. `bad-disk.toml` ran again with seed 1, unchanged, with its 20 nodes and the lab on 3 cores. It failed. No check of agreement, signatures, durability or answers was violated, and none of 24,067 transactions was lost.

| What failed | Who was wrong |
|---|---|
| 14 returns took over 40 s, on both clients | The nodes were late. A Kestrel took about 30 s just to start, and one imported next to nothing in its short lives between faults |
| Finality paused for 28 s and 18 s, and that node stood still for over 7 minutes | The nodes were late. It caught up within about two minutes once it was left alone |
| That node's key was never seen to vote | The checker. A step's fault reached the slow node only after the step had given up. The node stopped signing and said so, as it must, and the lab never restarted it |
| It "did not say what is wrong with its disk" | The deadline. It said so after the step had stopped waiting |

While starved, that node also went 30 s without an import, and logged [`UNREADABLE BLOCK`](garbled-final-block-unreported.md) for a sound chain. The condition ended by itself.

That was the node's fault: it counted its own lateness as its peers' silence. Time in which it is paused, or its events queue, now counts toward neither that report nor `must_join`.
The test is `HiddenDivergenceTest.timeInWhichANodeDidNotRunIsNotBlamedOnItsPeers`.

## Again, once [importing came first](starved-node-falls-behind.md)

The same seed on three cores, at `85f18e04`, still failed. Nine returns took over 40 s, three of them Kestrels'. Finality paused four times in the first two minutes, for up to 33 s, and two Ordos left most questions unanswered.
No node reported an unreadable block, no check of safety was violated, and none of 21,390 transactions was lost.

## `old-disk`

Its seed was not kept either. With seed 1, at `5d4a5efb`, its 26 nodes and the lab had three cores. Agreement, signatures, finalized heights and all 23,431 roots and answers held.

| What failed | Who was wrong |
|---|---|
| Finality paused for up to 73 s, and nodes missed their returns | The nodes were late. Of the 18 that were never restarted, the Kestrels were at block 218 or 219, and the Ordos at 33 to 137 |
| Thousands of transactions were "never finalized" | The nodes were late, and the report's word "lost" misleads. Their nodes still kept 8,388, did not say of 21, and were shown to have lost none |
| Nine nodes left most questions unanswered | The nodes were late. All nine were Ordos |

The run was void, since it never reached its stall.

On six cores, with the mends, seed 1 took every step, and failed only on time. The two emptied nodes took over 30 s to return, and finality came back 26 s after the quorum, against 17.
No other check was violated, and none of 6,905 transactions was lost.

## Four scenarios at once on eight cores, at `c66272a4`

All four failed. No check of agreement, signatures or answers' content was violated, and every stall ended by itself.

| Run and seed | What failed | Who was wrong |
|---|---|---|
| `all-faults`, 3204 | Finality stood for 188 s "with a quorum" | The crowding. Only 10 of 19 keys voted. Five had untrusted logs, three of them [from an old folder](old-folders-halt-the-chain.md). The nodes of the other four were killed again and again before they had resumed |
| | Payments were "accepted and lost" | The nodes were late, and the checker's word misleads. Authors that were shedding load put 8 transactions in a block, of 128, which it takes for room. No stock wallet's untipped payment got into blocks 56 to 111. The three that we followed were told `invalid` once their eras had ended |
| | The fees of 40 blocks could not be read | The lab. It was still reading them when its own step killed every node, and it does not ask again. That makes a run void |
| `old-disk`, 3205 | Finality stood for 131 s, returns were late, and an Ordo left questions unanswered | The nodes were late. Those that restarted took 79 s to vote in the current round |
| | 1,512 transactions were "lost" | They were unfinished when the run ended, 20 s after the stall. The checker found none lost by its node |
| `bad-disk`, 3206 | Three late returns, and pauses of 18 and 15 s | The nodes were late |
| `rolling-upgrade-5d4a5efb`, 3201 | A pause of 4.1 slots, against 3 | The nodes were late |

Alone on eight cores, on later commits, `old-disk` and the upgrade passed with those seeds.
`all-faults` had no violation, but missed `price.peak`, with 1.0 against 2. [That was the scenario's](all-faults-misses-price.md). Its pause of 139 slots was its own partition.
Its 519 "lost" transactions were all of the two streams that need not finalize, those that race a rival and those that expire in the stall. The checker found none lost by its node.

**No expected failure.** These runs fail only by deadlines, on too few cores, and each takes minutes. A test of that would pass on a quicker machine.
