# What a payment costs a validator

**The problem.** A validator should spend 105 µs on a payment at 4,000 a second, and a wallet's node 170. On crowded cores of a Zen 5 they took 163 and 223.
On the benchmark host that we then got, a Zen 3 with AVX2, a validator among 599 took 303. These figures depend much on the processor, and "AMD EPYC" does not name one.

## Where the time goes

`bin/lab bench member` at `aaa3bdf2b`, on three crowded cores of a Zen 5, at half speed: 2,000 a second, in slots of 800 ms. The figures are by async-profiler, in µs a payment, and only their shares mean anything.

| Stage | Of 599 | What it is |
|---|---|---|
| `consensus` | 178 | About 1,000 messages a second. Settling after a few checked votes takes 26, the pass that ends each event 34, and listeners 15 |
| Sockets and TLS | 122 | The same messages, and 800 sent |
| Votes' signatures | 61 | In batches so small that a third of the work goes to the library |
| Payments' signatures | 29 | |
| `validate` | 17 | A third is the sender's lookup |
| Trials | 40 | A fifth is trying again on a new head |
| Importing, with the trie | 32 | |
| Indexes | 14 | Without their compaction, which begins later |
| Rows, bodies and rounds | 20 | |
| The JIT and the collector | 45 | |

**Three fifths is paid for messages and wake-ups,** and not for payments. The rest is flat.

| Calls of the program, for a payment | `aaa3bdf2b` | `274bf124f` |
|---|---|---|
| `validate` | 1.07 | 1.06 |
| `identify`, for the pool and for the index | 2.04 | 2.04 |
| Trials | 2.72 | 2.50 |
| Run by the block's workers or the builder | 0.09 | 0.04 |
| Run on the block's own thread | 0.19 | 0.14 |
| **All** | **6.1** | **5.8** |
| Allocated by the whole node, kB | 51 | 49 |

That is one run of each. Two calls would do, but the count misleads: both `identify`s together are under 1% of the time.

## The changes

| Change | Its own gain |
|---|---|
| [Fences in the field's product](signatures-in-lanes.md#four-lanes) | With AVX2, 34.6 → 15.6 µs a signature. Nothing with AVX-512 |
| Check the waiting votes of all peers together | With the fences, `verify` fell from 36-40 to 22-26 on the benchmark host. Not timed alone. It gains only where checks queue |
| Try transactions as they become ready, on `pool-check` | A quarter fewer calls on the block's thread, by the count above. Trials no longer hold up an answer or a relay, and nothing behind a gap gets one |
| Gossip that has piled up shares one finishing pass | None on an idle host: `consensus` took 42-46 in 0.2.0, and takes 46-47. That pass was a third of a late one by profile, and we did not time a late one afterwards |
| A block begins to execute before it is listed, and its root is tried before its entries' checks | Up to 3 ms of a prevote, by [the earlier stages](two-paths.md). Not timed alone |
| Signatures' verdicts in a table without objects | It replaces maps of up to 400,000 entries, which the collector copied. Not timed alone, and `GC Thread` did not fall |
| Index a block from memory | 1.4 of 422 in a profile. Not timed afterwards |
| Wake nobody under the pool's lock | Not timed |

So the fences are the only large gain. [The results](../../../docs/results/member.md) have all the changes together.
The simulator finishes after each event, so only the node's own tests and real networks run the shared pass.

One thread for all trials might have lowered the highest rate, and a first pair of runs of `bin/lab bench rate --cores 3` on a crowded machine suggested it: 14,000 a second, against 17,100 at `aaa3bdf2b`.
Run at the same time on the same cores, the two gave 9,300 and 8,100, for 167 and 173 µs. With and without that change alone, a payment took 135 and 132 µs. Sixteen cores were not run again.

## Measured, and not taken

**The indexes cost about 9 µs and 380 bytes in the long run,** where short runs show 6 µs. The store alone took 16 million payments, once for each row, on a crowded machine. Tables hold the bodies too.

| | Indexing, µs | Flushing | Compacting | Bytes compacted |
|---|---|---|---|---|
| Merge 8 new tables at once, as now | 4.4 | 1.05 | 3.5 | 233 |
| Merge 24 | 4.7 | 1.02 | 2.2 | 134 |
| And do not compress records | 4.4 | 0.87 | 1.6 | 135 |

The last would save 2 µs and 100 bytes. It moves the point at which RocksDB stalls writes, and was not run under faults.
Packing entries into sorted runs would save nearly all of the 9, by our estimate. But a search would read a value in each run where it now reads a filter in each span, and anyone can cause a search.

**A lock for each group of senders** has nothing to win at this rate: in that profile the pool's own work was about 2% of the node. [At the highest rate it has.](one-record-for-each-transaction.md#the-lock-measured-again)

## Unoptimized code, and waking up

A profile by tier, of a validator a minute into 4,000 a second, showed what no profile by stage had. Of 181 µs, 22 ran in the quick compiler's profiling code and 9 in the interpreter, and the compilers took 17.
[The thresholds that spare a starting node](../node/starting-together.md) make a method that runs once for a group wait five minutes. Beside that, a wallet's node paid 31 µs for a signature, where a full batch pays 10, since its groups were of about a dozen.

**Method.** Two validators of ten keys each took half of the clients, on the same four crowded cores of a Zen 5, one with the change and one without. Figures are the kernel's, in µs for each payment of the chain, from 50 to 80 s.
Each row is one run. Runs differ by a quarter, so compare only within a row. The first row, with no gain, shows how near the two come.

| Change | Rate | Without | With | The first 50 s, in s of CPU |
|---|---|---|---|---|
| Let methods with long loops be compiled after few calls | 4,000 | 274 | 273 | 62 → 61 |
| The JDK's thresholds for the optimizing compiler | 4,000 | 279 | 265 | 60 → 61 |
| A tenth of the thresholds, for the code of transactions | 3,000 | 336 | 308 | 60 → 60 |
| The same, with a start-up cache | 3,000 | 295 | 275 | 53 → 51 |
| **A fifth,** with a cache made that way | 3,000 | 316 | **296** | 56 → 54 |
| **A streaming client's socket rests for 12 ms,** not 6 | 3,000 | 370 | **350** | 69 → 69 |
| That, with longer rests for speculation (40 ms), copies (36) and saving (60). The pools had a backlog | 4,000 | 318 | 293 | 70 → 69 |

- **A fifth, not a tenth.** At 50 payments a second, a tenth cost a node's first 30 s 1.2 and 0.2 s of about 18, in two runs. A fifth cost 0.3, in one. The engine and the sockets keep the high thresholds, since they are hot on an idle chain too.
- **The gain ends by itself.** A node that has run for an hour should have the same code either way. We did not run one.
- In `bin/lab bench member`, one run each and in turn, a tenth took a payment from 260 to 230 µs, the prevote from 55 to 47 ms, and the announcement from 21 to 16. Threads that it cannot affect were up to a tenth quicker too, so we credit it with about half.
- **The socket's rest** saved 17 µs in `rpc` and `rpc-io`, which is 34 for each payment that the node was sent. It adds 3 ms to the wait, and only on a connection that sends over 1,000 a second.
- **The other rests were not taken.** They saved 2.4, 1.8 and 1.8 µs in their threads. The first puts more calls on the way to a prevote, and the others would delay a client's answer by tens of ms.

At 200 a second, with 200 keys, the same node took 0.55 cores, against 1.0 at 3,000 with 20. So much of its time is paid for each wake-up, with cold caches, and not for each payment.

## What stands in the way

On the Zen 3, a validator among 599 takes 226 µs.

| Thread | µs | What might close it |
|---|---|---|
| `consensus` and the sockets | 83 | Fewer messages, as in a tree. The benchmark's peers do not form one |
| `admit`: signatures and `validate` | 42 | [A lazy pool](lazy-pool.md) on a leaf saved 14 on a Zen 5. Signatures are 2.2 times their floor |
| `verify` | 25 | Checking only a quorum would save a third |
| Trials | 22 | A fifth are repeated, since a call's input names the parent |
| The optimizing compiler | 12 | Time. It takes 5 over the first five minutes |

We put all signatures at 45 µs there, so on that processor 105 needs every row of this table.

What is left is flat. In that profile of 181 µs the largest single methods were the field's product at 5.7, finding a cached row at 4.6, BLAKE2b at 4.2, a hash map's lookup at 4.0, and choosing a lane's multiple at 3.3. The kernel took 14, and a program's own code with its memory accesses about 12.

**`fast/cost.toml` did not settle on that host.** In all six runs, of both versions, `pool-check` was busy and the wallet's `rpc` took 87 to 146 µs. They finalized 2,884 to 4,008 a second, with no node over 1.6 cores.
We later saw the same on crowded cores, and two faults were found in such runs: [lanes that stayed cold](lanes-that-stay-cold.md), and a peer that was paused for supplying many good votes. So those figures are probably of a backlog.
On the benchmark machine at `3e35be7e9`, with 16 cores, it still finalized only 3,500 to 3,750 a second, so want of cores is not the cause there. That commit has neither mend, nor this page's last two changes.
With all four, at `d22c07a02`, one run on four crowded cores built a backlog of 54,000 while it warmed, and cleared it at 4,345 a second, for 207 and 313 µs for each offered.
On the benchmark machine it then [kept the rate in all three runs](../../runs/beside-7cca5b06.md), at `0d38a7a2a`. In the two whose host was not short of time, a validator took 158 and 179 µs, and the wallet's node 213 and 219. We cannot say how that gain divides among the four changes.

**So both targets are missed, by half and by a quarter.** Of the 158, admitting takes 39, `consensus` 22, votes' signatures 20 and speculation 18. Those four come to 99 of the 105 allowed, before any block is imported or stored.

**Bytes written.** On a state of 40 GB a payment wrote 3,112 bytes over 700 s, where the target is 3,000. That run has no figures by thread, and [rows are most of it](two-paths.md#not-done) on smaller states. We changed nothing:

| Option | Bytes saved | Against it |
|---|---|---|
| Merge 24 tables at once | About 100, measured above | A search for an unknown hash reads three times the filters |
| Write the indexes with no log | About 80, by count | After a crash the index by nonce needs states that may have been pruned |
| Write the upper branches only now and then | [Up to 400](rows-as-patches.md), by count | It changes what is stored |

## After 0.3.0's mends

One profile of `bench member` at `1b706064e`, on crowded cores, was as flat: `consensus` 23%, admitting 15%, trials 10%, the sockets 9% and votes' signatures 8%. The door's new weighing of a payment was 1.1%.
On [21 hosts](../../runs/fast-preset-on-many-machines.md#after-030) `consensus` and the sockets took 0.42 cores at 1,000 a second and 0.43 at 4,000, so they are paid for messages. We changed nothing for that.
