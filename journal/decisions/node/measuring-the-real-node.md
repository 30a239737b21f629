# Measuring the node that operators run

The import benchmark first timed a cut-down process: the node's import threads, pool, store and RPC server, fed from a
file. It had no peers, TLS, consensus or signing, and it timed itself. Now it starts `bin/kestrel run`, and the lab is
that node's one peer, the other three validators, and a client.

## The clock was the difficulty

The blocks are made once, for slots of 6 s, and a slot is part of the state. A node tells of heads only when a block of a
slot after its start is final (S9), and from then on at most one block can come in a slot.

| Option | Against it |
|---|---|
| Keep real time | 600 paced blocks take an hour |
| A genesis with 1 s slots | The builder's deadline falls to 166 ms, so a slow build would be a short block and not a slow one. Every interval needs its own state and blocks |
| A clock that runs six times as fast | The same deadline, and every time that the node reports is wrong |
| **Skip the idle rest of each slot** (kept) | One more setting for tests, `test.clock_skips` |

The node's clock starts in the slot of the last block that it must catch up on, so it is caught up, and its key votes again,
only by S9 and S5. The lab's chain leaves the node's own slots empty. Where the node is first backup, the lab holds its block
back, the node builds from its pool and signs, and the lab's block then wins by rank. Nobody equivocates. For the forks the
node runs without its key, or its own blocks would decide between them.

## What changed in the figures

Medians in ms, in three runs of `--accounts 1000000 --blocks 92 --paced 67` at commit 982d157, on 4 cores set aside on a busy VM.
The node's own time, from a whole block to its stored state, is about what the cut-down process measured.

| | From outside | The node's own |
|---|---|---|
| Pooled | 53 to 61 | 44 to 52 |
| Never seen | 98 to 107 | 79 to 81 |
| Building | 52 to 63 | 44 to 52 |

So about 9 ms had been left out of a pooled block: rebuilding its body, the seal, the notice and the read. Fetching a body makes it 19 to 27.
A build gains 8 to 11, which includes recording the slot durably. We did not try to shorten any of these.

- **A fork switch is now made by a block**, an empty one that puts the other fork ahead, and ends when a client has read the new head. The
  pool's work shows from outside only as its size, which stops changing about a second later.
- **The page cache is counted.** The data folder is evicted before each start, and sampled with `mincore` every second.
- **After a restart** the time ends when the node tells its peer of the new head, since it may not yet tell a client.

## What it found

**A node far behind finalized nothing.** Peers kept justifications for 256 blocks and for changes of set, and no others. Served like that, a
node 897 blocks behind first finalized block 640, and could prune nothing until then. The cut-down process was told what to finalize, so it
could not show this. F11 now has every node keep one in each 128 blocks, and the lab serves just those that a node would have.

**Running ahead could be defeated.** On a million accounts a block of batches, each of 16 transfers to cold accounts, took 110 ms. From one sender
it took 380, because a later nonce gets the fuel for only one transfer. With each sender funded by the batch before, it took 407. The reads were then
made one at a time. (Commit 6800412, the worse of two blocks, on a busy machine.)

Two more kinds were then made against the first remedy, which fetches a batch's keys together: a relay with one cold payment for each sender,
and batches that first take more memory than a trial may have.

**A full body of deep puts** had only been extrapolated, to 730 ms. With `--deep-keys 4400` it took 762, on 20,000 accounts.

## smoldot

It had been timed on blocks of its own. `--client smoldot` gives it the benchmark's, as the calls that a host makes and the pairs that they read, and the
lab checks that its writes give each root. Its median was 4.3 to 4.8 s a block. That leaves out fuel, the trie and the disk, but this smoldot is itself
WebAssembly, and asks JavaScript for each key, so the figure says little about a native one.

## A stall that was the benchmark's

Two short runs each had one build of over 550 ms, from a pool that was not full, and a second connection. Both came at block 250, which follows six empty
slots. Skipping 42 s made the lab a silent peer (N3), so the node dropped it, and the block's transactions with it. One block in 4,096 is like that, and it is no longer timed.

Those two runs were to test another idea: giving the threads that work in bulk a longer time slice than Linux's default, so that a waking RPC thread takes a core from them at once.
Reads had a p99 of 7.4 ms with it and 8.7 without, which one run each cannot tell from noise, and neither is the 5 that we want. It was not built in.

## Four ways in which it flattered

A profile showed no sr25519 at all, and a pool that never had to follow a head. So the benchmark was changed before any work on speed:

| It had | It has |
|---|---|
| Only Ed25519 senders | Every second user on sr25519. At `25bae47e` those signatures are 58 of the 192 µs that a transaction costs in catching up |
| Each block's transactions pooled on its own parent | They come before the parent does, so the pool holds two blocks' worth and must follow a head. The first block of a series cannot be so, and is not timed |
| Bytes written for a block, over the whole run | Processor time and bytes for a transaction, in each phase. Pruning starts after 256 blocks, so `25bae47e` wrote 5.7 kB while catching up, and 10.3 when paced |
| A failure at 9.2 to 9.6 GB with default settings | The lab drops page cache when the node's memory is used up |

**The measure of memory was wrong, and not the node.** Linux fills free memory with page cache, and this machine has 125 GB. On one of 8 it would drop pages, and the node would read them again.
Leaving the cache out of the sum would have given the node those reads for nothing. So twice a second the lab drops whole files, at random, until the process and its cache fit with a twelfth to spare. Linux would choose better.

**Limits.** On a few thousand accounts the pool does not take two blocks' worth, we think because of its bound for one sender, and `pools_not_full` says so.
If pooling takes longer than the interval, the lab holds the block back and counts that in `pools_late`, not in the import's time.
