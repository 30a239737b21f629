# Replaying a call in place of running it

**Problem.** On 145 million accounts, d49138f caught up at 6.6 blocks a second against an aim of 10, and a pooled block took 49 to 56 ms
where the aim for the *slowest* was 50. A profile of catching up, over a count of blocks that we estimated from the rate, gave about 550 ms of processor time a block:

| | ms |
|---|---|
| Reading rows, one blocking read at a time, on 16 threads | 120 |
| Signatures | 104 |
| Updating the trie | 64 |
| Finding rows in the cache, which is all waiting for memory | 53 |
| Caching and writing new rows | 44 |
| The real run, on one thread, of calls that had all been tried already | 37 |

We had [declined](running-ahead.md) both batched reads and reusing a trial's result: the first because a program asks for one key at a time and waits,
the second because a race might reach a root. One idea answers both.

## A recording needs no trust

A call sees its input and the answers to its questions, and nothing else. So a trial records each question, each answer and each write.
The block's one thread then asks its own storage the same questions. If it gets the same answers, the call would have ended the same way, and
the recording stands for it. If not, it runs the call. Of a pooled block's 4,000 calls it now runs about 730, which are those of busy accounts.

Nothing in that depends on the recorded answers having been true. So **a trial need not wait for the disk: it guesses**, goes on, and names its other
keys. Then the reads of 48 trials go to the disk together, and those that guessed wrong go again.

| A random read of 4 KiB, in a C loop on the same VM | Processor, µs | Elapsed, µs |
|---|---|---|
| One thread | 38.5 | 144 |
| 16 threads | 17.6 | 16.9 |
| Batches of 4 | 14.1 | 53.8 |
| Batches of 16 | 6.3 | 23.7 |
| **Batches of 64** | **4.4** | **13.8** |

By such profiles, a read in the node went from 33 µs to between 10 and 16. The calls are Linux's `io_submit`, since containers forbid io_uring. Through the page cache
the same batch becomes `fadvise`, and on other systems nothing. A batch is only a head start: whatever it misses, the ordinary read finds or reports.

**Not built.** Virtual threads would have kept a trial plain blocking code, but each parked one holds 64 KiB of memory, and none has the stack that P10 needs.
A scheduler that re-executes conflicts in parallel could save only the 730 calls, which we put at 4 ms, and must itself be right for a root to be.

## Before and after

The real node on 4 cores, `--blocks 300 --paced 120 --interval-millis 600`, on a fresh machine. The two commits took turns, three runs each,
and the three set-ups ran side by side. Each cell is the range over the runs: c163e24, then b45dd3e.

| | 10 million, `--memory-mb 3072` | 10 million, `--page-cache` | 1 million |
|---|---|---|---|
| Catch-up from cold, blocks a second | 6.6–7.4 → **8.1–10.2** | 7.8–8.7 → **8.6–10.7** | 8.0–8.8 → **10.5–12.1** |
| Pooled, median, ms | 60–69 → **43–47** | 63–64 → **42–46** | 60–62 → **39–43** |
| Pooled, slowest of 40 | 90–111 → 62–69 | 78–103 → 51–70 | 87–110 → 55–77 |
| Never seen, median | 109–116 → **88–100** | 98–105 → **82–89** | 94–102 → **75–83** |
| Never seen, slowest of 40 | 149–181 → 117–150 | 123–142 → 98–134 | 127–143 → 89–110 |
| Building, median | 59–75 → **39–45** | 60–65 → **40–45** | 55–67 → **36–43** |
| Batches whose senders fund each other | 989–1,181 → **333–390** | 786–885 → **256–395** | 841–887 → **275–397** |
| First block after a restart | 406–624 → 335–553 | 415–518 → 372–727 | 353–539 → 294–323 |

That includes the [flags](../node/row-files.md#the-cache-and-the-collector) changed meanwhile. With `--page-cache` nothing bounds the cache, and four of those six runs went over 8 GB.

**What it costs.** We estimate a trial at 1.5 KB in some 25 objects, and the collector must copy the pool's. An import drops those that it has used, which with a change to the cache took pauses from 25–39 ms to 12–25.
A call that has fuel for many keys and then aborts is run twice on the block's thread.

## A wrong guess: running into the next block

While catching up, idle workers used to try the next block's transactions, which had been worth 5%. With recordings (95402c1) that meant walking each key's path
twice, once to record and once to see whether the answer still held: 11% of all processor time. Blocks 150 to 420 on 145 million accounts, alternately, at a load of 25 to 43:

| | Blocks a second | Processor, ms a block |
|---|---|---|
| Into the next block | 9.1, 9.4 | 390, 363 |
| **This block only** | **9.2, 11.2** | **367, 307** |

The writer fills the gaps that it was meant to fill, so it went (006f6a6). Three workers a core did no better than two (11.2 and 10.4, against 11.3 and 9.8).

## Blocks made to spoil it

Each remedy was attacked in turn, and each attack is now a block in the benchmark.

| The block | Why it hurt | Remedy |
|---|---|---|
| One sender's batches | A later nonce is refused in a trial, which then had fuel for one transfer | It gets an even share of the block's fuel |
| Each sender funded by the last | No trial gets past the missing account | The block's thread tries such a call again, on its own writes, before running it |
| Batches that first grow their memory | A trial has 16 pages | That second try has all the call's fuel and memory |
| Payments too small to open an account | We guessed "absent", which ends the batch at its first key | Guess that a key is like the last one of its length |
| Each sender funded by the last, with one cold payment | No two reads can be made together | **None** |

The last took 506 to 739 ms on 145 million accounts, and no other block that we know takes over 750. By our count it is some 1,900 lookups in a row, each waiting for about two reads. That is the disk's latency, and only a
higher price for a read would lower it. It is well inside the 2 s that is required, so the prices stay.

## What is left

Signatures are now a fifth of catching up, and waiting for memory about as much. ZIP-215 allows a block's signatures to be checked as one sum, which we
estimate would halve them, but no library for the JVM does it, and we will not write a curve. A pooled block is about 14 ms of replaying, 2 of `end`, 14 of the trie
and 5 of wire and RPC, and three of the four slowest in a long run met a collector's pause. [A later entry](../speed/each-call-once.md) takes these up.
