# A large answer is made once, and written in slices

**Problem.** With 500 indexers fetching each block, everyone else's reads waited for hundreds of milliseconds. All requests shared one queue, each fetch encoded the
block again, and one thread did all the writing, with a system call for each answer. A client with 16 MiB unread was dropped, though it was only slow.

**Choice.** Four changes, [measured together](../../runs/earlier-import-results.md#serving-500-indexers) and not one by one:

- **Encode once.** Blocks and large values are kept as JSON, and each client gets its own envelope around the same bytes. The cache goes by recency alone, since the block that
  everyone is about to ask for has never been asked for.
- **Write in slices.** Netty copies a whole answer out of the heap when it is queued, which for 500 clients is 700 MB a block. So answers wait on our side, and an I/O thread
  writes at most 256 KiB of them between two looks at its sockets.
- **Take turns.** A connection has the workers for half a millisecond at a time, and its answers share a write. Connections whose answers are large get half of the workers at most.
- **Wait, do not drop.** A connection's requests wait while it has 256 KiB unread. If all clients' large answers together pass 64 MiB, a new one is thrown away and made again later.

**Not tried:** sharing one buffer outside the heap, which would save the last copy. It must be freed by counting its readers, or else whenever the collector gets to it,
and a client that walks through old blocks would decide how much of it there is.

**What more threads broke.** Places were given out on each connection's own thread, so of eight idle sockets the one displaced was no longer the first to come.
A test caught it, and the listener's thread now gives them out.

**Left.** A few clients that ask for different large answers and never read can fill the 64 MiB, and delay others' large answers by 5 s at a time. Small answers do not wait for that.

## A slowdown that we have not explained

[In turns on a fresh VM](../../../docs/results/serving.md), reads beside the indexers had a p99 of 34 to 36 ms at `68f30bc3`, against 18 to 27 at `25bae47e`. Two single runs, on cores set aside on another VM, were not that slow:

| Commit | Warm-up, s | p99 beside the indexers, ms | Afterwards, alone |
|---|---|---|---|
| `2a0c7e3b` | 10 | 7.8 | 378,000 answered of 400,000 a second |
| `d636be5b`, under a profiler | 6 | 14.5 | A p99 of 113 ms at 200,000 a second |

In the second the node used 0.8 cores, and an indexer had its block within 277 ms. In 18 s of it, RPC's workers had 716 samples, its I/O threads 610, the transaction journal 363, the optimizing compiler 173, and the collector about 50. Half of the I/O threads' samples were in writing to sockets.

The collector paused 12 times beside the indexers, for 4 to 15 ms. That is 0.4% of the time, so by itself it explains neither a p99 nor a wait of 35 ms.

**Not tested.** The indexers are served in about 5% of the time, so the p99 is probably decided by five bursts. We suspect that the compiler takes cores during the first of them, since its inlining limits changed after `25bae47e`.
The next step is to time both versions in turns for the full 60 s, and the new one with the JVM's own limits too.

## `68f30bc3` beside `25bae47e`

The two versions ran alternately, three times each, on a fresh VM of 32 AMD EPYC cores, beside one other benchmark.

| | `25bae47e` | `68f30bc3` | Must | Aim |
|---|---|---|---|---|
| Others' reads beside the indexers, p99, ms | 26, 27, 18 | **34, 34, 36** | 20 | 5 |
| An indexer has the block and its events, p99, ms | 564, 550, 430 | 479, 446, 434 | | |
| Reads' p99 at 200,000 a second, ms | 133, 13, 20 | 54, 73, 9 | | |
| Reads answered of 400,000 a second, in thousands | 347, 399, 397 | 279, 356, 329 | 200 | 400 |
| Peak memory, GB | 1.4, 1.2, 1.3 | 1.2, 1.2, 1.4 | | |

**The first row misses its requirement, and it and the fourth are worse than they were.** We do not know why. Two single runs of later commits, on another VM, had 7.8 and 14.5 ms in the first row. The old version did not run beside them, so they show no mend.
