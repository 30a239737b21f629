# One short block delays the next nine

**Problem.** At 300 tx/s blocks are 90% full, so a queue drains by 200 a block. We traced each block of a cold start: 28 mixed processes on 16 cores, at `de4302a2`.
Ordo's first import took 2.7 s, the second block held 384 transactions, and the next seven were full or nearly so. The queue was never a whole block, so served in order nobody would have waited more than one extra slot.
But one block's p99 was 18.6 s. Transfers outrank other calls, so those, and their senders' later transfers, bear the whole queue.

With 53 processes, `25bae47e` also built blocks of 250 to 1,000 as late as its nineteenth slot. Those are `Load`'s levels.

## A cold node does not shed

`Load` halved blocks after one slot in which both its own work and finality were late. It now needs two running, and then halves in each as before. In three runs of `regions-53` no Kestrel built a block of a level's size.
In a true overload, shedding begins one slot later. Each author also logs why its block ended.

## The newest give way

| Option | Why not, or why |
|---|---|
| Every second choice goes to the oldest, whatever its rank | Old heavy calls would use up the block's fuel, and shut transfers out |
| The same, only in the block's second half | A flood could still halve each block |
| The program raises a priority with age | An immortal transaction has no age |
| **In a queue of under 3/4 of a block, the newest of the usual priority go last** | Chosen: X11 |

Only the chosen one was built. Nobody gives way who would have been in the block by order of arrival. A tip still passes, and in a flood rank decides as before.
Its gain was not measured alone, and only Kestrel had it in the runs below. The flood scenarios were not run again with it.

## Results

In `regions-53`, alternately, the p99 from 30 to 100 s was 57.9, 33.1 and 29.7 s at `25bae47e`, and 15.3, 9.4 and 7.8 s at `6f9760f5`. That commit also has faster imports and intake, which we did not part from these.
In both worse runs the second block was Ordo's, and held 514 or 631.

## What is left: wallets' nodes that restart

With both killed for 5 s, the p99 was 31.9 s in one run without the last rule. A node answers 4001 until a block has echoed its challenge, so that block goes out empty, and the queue is then 2,500.
That is too long for the rule, and by our arithmetic even perfect order would give 19 s. The node would have to take and gossip a submission at once, and hold only its answer until it has caught up. That [came later](early-submissions.md).
