# What is left of executing in Ordo

This page describes Ordo's source. Kestrel's developers should not read it.

## The problem

After [signatures](ordo-batches.md), executing was the largest part of a payment: 72 µs of 385, with 27 more for validating and 21 for the collector. The floors are 20, 8 and 5.
On a slow host the executing thread's own time also decides whether a node votes.

A payment reads about four keys, writes three, and makes about ten hashes. It made 11 kB of objects on the executing thread, and 5 on the validating one. No function had over 4% of either.

## How it was measured

One thread ran the 106,440 payments of a run of `bin/lab bench member --client ordo`, with signatures known: once to warm up, and twice timed.
The builds of a comparison **shared one core of a crowded machine,** a Zen 4. That makes them comparable within about 2%, but up to twice as slow as alone, and it weighs waits for memory too much. Times are CPU, in µs a payment.

## What was kept

| Each with those above it | Validating | Rehearsing | Importing after that | The last two, with V8's threads |
|---|---|---|---|---|
| Before | 32.3 | 55.5 | 29.8 | 105.0 |
| A call makes less garbage | 32.4 | 51.3 | 29.3 | 100.2 |
| `Buffer` and `performance` are plain globals | 31.7 | 49.5 | 29.9 | 98.1 |
| `.buffer` is read by its getter, against 26.8, 53.1, 32.1 and 106.1 in its own run | 26.6 | 52.5 | 30.6 | 103.1 |

In the first change an instance keeps the views of its arguments, digests and signatures' names are written over, and a rehearsal's accesses go straight into its lists. A search for the next key also passes over the keys that were only read. Those were not timed apart.
So it is about 9% of a rehearsed block. A block that was not rehearsed gained only 3%: 62.4 against 64.2.

## What failed, and wrong guesses

None of these was committed. Each was a few lines, or a flag.

| Tried | Result |
|---|---|
| Collecting the young generation just after each block, when nothing should be alive | No gain: 100.9 against 99.0. 5 MB of each block survived, partly because V8 makes objects of some kinds old at once |
| The same with a young generation twice as large, and that turned off | 99.8 against 105.0, all of it on V8's threads, for 30 MB more |
| `--initial-old-space-size` | 3 to 6% in a short run, but it only puts off the first full collection |
| 16 MB of ballast, so that the heap is collected whole less often | No gain. That happens every few blocks however small the heap is. We take it that the buffers of entries and pages set it off |
| Huge pages for all of `malloc` | 4 to 8% of these threads, for up to 130 MB more |
| Huge pages for the cache of pages and the table of signatures alone | 1 to 5% of these threads, and so under 1% of the node |
| Larger caches and thresholds in `malloc` | 68.5 against 69.5 |
| One overlay for all validations at a head | 26.7 against 26.8 |
| A young generation of 1 MB for validating, to stay in the processor's cache | 33.0 against 30.7 |
| Making views without `subarray` | No gain |
| Clearing only the part of a program's memory that a call has written | At most 5% of validating and 2% of executing, by a build that merely guessed that part. Knowing it would add code to every store, and so touch P10 |
| `--no-parallel-scavenge` | 3% less in all, but 6% more on the executing thread |
| `--maglev` | 2%, from a compiler that Node.js 20 does not turn on |

## The whole node

`perf` sampled every thread for 15 s of `bin/lab bench member --client ordo --slot-millis 400 --cores 3`, on the **crowded** machine, where everything takes about half as long again. Each is one run, the first with ten keys and the second with one. Neither has less gossip.

| µs a payment | Before batches | `e2aae73ff` |
|---|---|---|
| The node's thread | 131 | 138 |
| Executing | 111 | 88 |
| Validating | 104 | 57 |
| The wire | 53 | 55 |
| Votes' signatures | 49 | 19 |
| Threads that check for an import | 28 | Under 2 |
| V8's collecting and compiling | 63 | 50 |
| LevelDB and the rest | 27 | 16 |
| **In all** | **566** | **423** |

So the node's own thread is now the largest part. Its costliest function is the look-up in a `Map`, with 12, and mostly for offers and the pool.

## What stands in the way

Of a block that was not rehearsed, by a profile with inlining off:

| | Share |
|---|---|
| Finding keys, and copying their nodes out of the cache | 25% |
| Making the new state: copies of nodes, hashes and pages | 24% |
| The program, its allocations, and clearing its memory | 15% |
| Other host functions, with handing over signatures | 14% |
| The collector, on that thread | 6% |
| Decoding, receipts and the rest | 16% |

The first two are mostly waits for memory, in objects of 100 to 170 bytes for each node. Only a trie with no objects, in typed arrays or in C++, would halve them. That is a rewrite of the part of the reference on which every root depends, and was not begun.

LevelDB's compaction is another 2 to 7% of the node, and most of the 6.9 kB that it writes for a payment. Each flushed table spans the pages and the keys on both sides of them, so pages are written again once or twice. Cutting tables at those two places would end that. It was not built, since it changes the database's own files and recovery.
