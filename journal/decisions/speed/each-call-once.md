# Running each call once, and before the block comes

**Problem.** A pooled block took 37 to 40 ms in the importer, and 21 or 22 of those were on its one thread. More cores could not help.
A transaction that was pooled under an earlier head had both its calls run again, since the parent's hash is in their input. And at 10,000 transactions a second with slots of 2 s, blocks stopped at 13,000 to 15,000, at the builder's deadline.

**The floor.** A payment makes about seven accesses to two keys. With all of that in the core's cache, we estimate 1 µs to replay it, and `end` takes 0.5 more. So the one thread needs 3 ms a block.
A profile showed where the rest went: mostly in waiting for memory, at 150 ns for each reference followed.

## What each change gains

A harness gave the benchmark's blocks straight to `BlockImporter`: 10 million accounts, 4 cores, signatures checked one by one, and transactions pooled before their block's parent came. Every root matched.
Each row includes those above it. Times are medians of 27 or 54 blocks, one for each run. The host was busy, and the same signatures took 74 to 87 µs from run to run, so only the last column can show a small gain.

| Change | Pooled, ms | Its one thread, ms | Its own stage by profile, µs a transaction |
|---|---|---|---|
| None | 39.9, 36.9 | 22.4, 21.1 | |
| Zero memory only as far as a call reaches (613c2206) | 39.9, 41.7 | 23.8, 23.6 | Zeroing, 1.9 → 0.2. It does not show in the whole |
| A radix tree for the written keys (844131c9) | 38.0 | 19.8 | Replay, 5.1 → 3.6 |
| A group's signatures go together (86f13820) | 35.0, 41.8 | 17.8, 20.5 | Nothing by itself. With the vector lanes on, signatures take 15 |
| Try the pool again on each head, and keep each walk's result with its recording (6d774b43) | 25.7 | 14.3 | Replay, 3.6 → 2.7, and no trials during the import |
| Read a group's recordings a level at a time, so that the waits overlap (17383e5b) | 25.7 | 12.2 | Replay with that reading, 2.7 → 2.0 |

**A sender's later nonces** were refused in their trials, so both calls ran again on the one thread. Now admit's trial reads what the sender's last trial left (21102ee4). A recording needs no trust, so that may be wrong.
On two cores, one run each, the one thread went from 17.4 to 14.4 ms for a pooled block, and from 23.4 to 20.5 for one never seen. Its time in the program, `end` included, fell from 2.3 to 1.0 µs a transaction.

**What it costs.** Trying the pool again takes 28 ms of a background thread for each head, if a block's worth waits. That is the work that the import used to do, unless the author takes other transactions. A node that is catching up skips it.
A bad signature now costs a read of its sender's account and a second call, since the first call was told yes.

## Building ahead of the slot

| Option | Verdict |
|---|---|
| The engine orders the whole block early | Not built. The block would close earlier by just as much, so no payment gains. It also changes the state machine that pairs and the vectors pin |
| Always keep a block open | Not built. At 2,000 transactions we put the gain at 10 ms of 7 s, and a flood would take the places before a better payment came |
| **Begin early only if the slot has proved too short** (62418996) | Chosen. The builder measures its pace, and leaves the slot half of the places that it can fill there. A wrong guess at the parent or the turn is dropped |

One node on 4 cores, with slots of 2 s and the lanes on, was asked for 16,000 a second by a lab on two cores. In one run it made blocks of 23,000 to 29,000, and none ran out of time. Of the builder's 15.5 µs a transaction, 11.8 were spent before the slot.
We have no fair run without it: the one that we made also lacked gains in the way in. `Fronts` was flattened at the same time, and not measured alone.

## A wrong guess: recordings that outlive a head

We meant to take the parent's hash out of X1's context. But admit needs the block's number, for an era and for the price, and a replay needs each path's shape in the new parent, for H5.
The walks are half of a trial, and would have stayed. H5's toll is now 0.3 µs of the one thread. So neither rule changed.

## The real node

One run of `bin/lab bench import --accounts 10000000 --blocks 520 --paced 36 --interval-millis 500 --fork-depth 1 --costly 1 --program-of 25bae47e`, at about d3172ab0, with the lanes on, a profiler attached, and one core for the lab.
It includes the store's gains. The old node's run was made earlier, and not in turn with it, so [the results](../../runs/earlier-import-results.md) are the better comparison.

| | 25bae47e | Now |
|---|---|---|
| Pooled, median and worst of about 13, ms | 51, 86 | 39, 49. In the importer: 23, 26 |
| Never seen | 101, 134 | 69, 105. In the importer: 44, 76 |
| Catching up, warm: blocks a second, and µs a transaction | 8.9, 200 | 17.9, 97 |
| The costliest valid block, ms | Not run | 415 |

`bin/lab diff` with the lanes on and blocks of 2,000 showed no mismatch in 1.2 million transactions (seeds 470108 and 470109).

## What is left

- 15 to 25 ms of each import lie outside the importer: the wire, rebuilding or fetching the body, the notice and the client's read. We did not find how they divide.
- The one thread still takes 5 µs a transaction: 1.3 to fetch recordings of some 35 objects each, 1.3 to replay, and 1.8 for `end` and listing the changes. One array for each recording would cut the first, and the collector's work too.
- The trie still waits for the replay. Overlapping them means merging two sets of new rows, for about 4 ms by our estimate. It was not tried.
- The costliest blocks are those whose senders fund each other (340 to 415 ms), that mask their memory (343), or that loop until their fuel ends (317). Each runs on the one thread. Every guess that we could think of for them has an easy answer, so we added none.
- A fork of 64 blocks never seen was not timed.
