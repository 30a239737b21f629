# Kestrel's two paths

**Problem.** With blocks of 2,000 at 4,000 a second, Kestrel took 49 to 56 ms from its slot's start to its announcement, and 46 to 49 from an announcement to its prevote ([the runs](../../runs/one-member-at-9325c9d4.md)). The targets were 15 and 30.

**Method.** `bin/lab bench member --keys 10` on an idle VM of 32 cores, three runs side by side, 30 s each. Marks in the node timed each stage, and switches turned single changes off. Neither is kept.
Like runs differed by a quarter, so a change's own gain is given in its own stage. *Harness* means blocks given straight to `BlockImporter` on four cores of a busy machine, with the forms in turn. *Earlier* means a prototype on `7cca5b06`, on another VM.

## Where the time went

Medians in ms, at `8626a241`. They do not add up to the whole. The floors are modelled, from 1 ms for a sync, 1 µs to replay a payment, and 1 GB/s of hashing.

| Announcement to prevote | Three runs | Cores kept awake | Floor |
|---|---|---|---|
| Rebuild the body, and list it for peers | 4.1 to 5.1 | 3.0 | 0.5 |
| Hand over, and `begin` | 1.0 to 1.3 | 1.0 | 0.2 |
| Replay, with about 500 calls run again | 13.4 to 19.1 | 9.1 | 4 |
| Wait for the trie's first part | 2.0 to 3.0 | 0.3 | 0 |
| `end` | 2.3 to 3.6 | 2.0 | 1 |
| The root | 1.4 to 1.5 | 1.2 | 0.5 |
| Back to consensus, and on to `sign` | 1.3 to 2.0 | 1.0 | 0.2 |
| Save the rounds | 2.5 to 4.5 | 1.9 | 1 |
| Log and mirror, and send | 3.3 to 6.2 | 1.9 | 1.2 |
| **As the lab saw it** | **43.6 to 57.8** | **24.3** | **8.6** |

| Slot start to announcement | Three runs | Cores kept awake | Floor |
|---|---|---|---|
| The last arrivals | 0.4 to 1.4 | 0.4 | 0.1 |
| `end` | 2.2 to 3.6 | 1.9 | 1 |
| Root and header | 1.4 to 1.6 | 1.3 | 0.6 |
| The seal | 1.7 to 2.7 | 1.4 | 1 |
| List the body | 2.8 to 3.4 | 2.4 | 0.4 |
| The timer, the socket and the lab, by subtraction | 3.8 to 5.0 | 3.6 | 0.5 |
| **As the lab saw it** | **15.0 to 16.7** | **11.2** | **3.6** |

## What stands in the way: that host's scheduler

The stages' medians added up to 33 ms where the whole took 41, and nearly every change of thread had a ninetieth percentile of 3 or 4 ms. The consensus thread lost 2.6 ms each time that it woke `admit`, with seven cores idle.
A program of twenty lines then showed it: on that host (Linux 6.18 in a VM), 95 of 100 woken threads ran on their waker's core. On our own machine none did, nor on the hosts of the run with 600 validators. We believe that its halted cores look preempted to the guest.

| One run each, beside one with no remedy | To the prevote | To the announcement | Consensus waits for a core, of its time |
|---|---|---|---|
| No remedy | 57.8, 55.4 | 16.7, 15.2 | 17%, 14% |
| An idle-class loop on each core | 24.3 | 11.2 | 0.2% |
| A core each for `consensus`, the sockets, `import` with `build`, and `sign`, set from outside | 30.7 | 13.6 | 0 |
| Three cores for all of those, and five for the rest | 38.5 | 16.4 | 7% |

Neither remedy is in the node. Spinning burns a shared host. Pinning ties a duty to a core that another tenant may take, and was not tried on a crowded machine. Shorter time slices (`sched_setattr`) made a waker lose more in a test on one core.

The prevote still misses its 30 ms there. [Optimizing a block's code sooner](cost-of-a-payment.md#unoptimized-code-and-waking-up) took about a quarter off the processor time of `import` on our own machine, and was not timed on that host.

## Each change

| Change | Its own gain |
|---|---|
| Fill the block all through the slot before | Choosing and replaying in the slot, 28.8 → 2.3 ms; the announcement, 51.5 → 18.5 to 23.3. The pool's selection that lives on then left 0.1 to 1.0 |
| Write an announcement to its socket at once | 19.3 → 15.2 ms to the announcement, one run each. The listing also differed by 2.2 between them, so it may be about 2 |
| Save the body while it executes | Earlier, 3.6 → 1.1 ms. Here 3.6 → 2.8 and 3.1 in runs side by side, which is within the noise |
| Write each vote once in a file of rounds | By count, 350 → 120 kB a save among 600. Not timed alone |
| Hash short ids side by side | Earlier, 4.6 → 3.1 ms at each hop |
| Let compiled code owe its fuel | Earlier, 17.4 → 13.0 µs of program code a transaction. The debt is at most 2^14, where the prototype's 2^20 would have let a cheap call run ten times its limit |
| Hash a long value in pieces, on the heap | By profile, 0.3 ms of copying a block. Above 1 MiB it also replaces code of half the speed. Not timed |
| Two workers for a pooled block, in place of all | None in the harness. It wakes fewer threads |

### Building ahead

The engine says after each event what it will probably ask for in the next slot, by the same order of turns that it will then use. So only the likely author works, and it begins as soon as the parent is its head.

| How much may be taken early | Verdict |
|---|---|
| All but what the slot has proved able to fill, as before | At 2,000 it never began |
| All but a quarter, at once | A flood takes three quarters in the first pass, and better payments then get only the rest |
| **Places, bytes and fuel open evenly over the slot, and the last eighth in the block's own** | Chosen. Each pass takes the best that is there, so payments that come evenly are never shut out |
| End the block some ms before its slot | It would meet the target by the clock, and gain no payment anything. Not built |

The block closes when it did before, so it is as fresh: the lab found none of the payments left out that it had offered in good time. Nothing is begun with under 256 pooled, so on a calm chain a sender can still replace a payment until the slot.
A parent that comes after the slot's start is built on at once, skipping its transactions if the pool has yet to follow it. That case was not timed.

## What failed

- [Predicting conflicts](../execution/predicting-conflicts.md).
- No workers at all for a pooled block: 2 to 3 ms slower in the harness. They bring the trials into the shared cache.
- Taking a part's keys in order from the tree of written keys, in place of a sort: the root came 0.4 ms sooner, and the block's thread took 1 more.
- The collector. It paused every 3 s, for 10 ms in most runs and 20 to 25 in the rest, so about one prevote in a hundred meets it. `GCTimeRatio=199` changed nothing. Generational Shenandoah had no pauses, and took a fifth more processor time and 5 ms more to the prevote. A heap of 4 GB, touched at the start, halved the number of pauses, and was left to operators.
- Lower thresholds for the JIT: 40.0 against 42.6 ms, which is within the noise.

## Not done

- **Prevoting before executing.** A bad block that one client accepts could become the estimate.
- **One array for each recording.** Fetching them is 18% of the block's thread, so we put the gain at 2 ms.
- **Choosing on another thread.** Drawing is about 1.1 of the builder's 16 µs at 38,000 a second. There the builder is the limit, at 0.6 of a core, since it waits from its deadline until its block is the head.
- **Indexes as sorted runs.** They take 2.5% of the node's processor time and about 80 bytes of log, with more in tables. Runs short enough to name again after a restart would make a search read a hundred of them.
- **A body written once.** S3.2 wants one copy beside the log, and RocksDB makes two. A file for each block would save 160 bytes, and add a sync to finality.

Bytes written for a transaction, by thread. The last column is one run on a busy machine, with pruning under way.

| | 100,000 accounts, slots of 300 ms | 10 million, 300 ms | 10 million, 500 ms, after 270 s |
|---|---|---|---|
| Rows | 1,049 | 1,565 | 1,625 |
| Rounds, with the body | 380 | 379 | 293 |
| The chain's log: bodies, justifications and indexes | 303 | 303 | 280 |
| RocksDB's tables | 94 | 94 | 263 |
| All | 1,887 | 2,412 | 2,586 |

So rows are what stands between that and 1.5 kB. A state of 40 GB was not run, and has deeper rows and sweeps to add.
