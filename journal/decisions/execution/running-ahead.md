# Doing a block's work before it, and beside it

This is the design up to d49138f. [Replaying calls](replaying-calls.md) replaced its footprints, its blocking reads and its running into the next block.

One thread must execute a block in order. The first version (00e620a) let other threads try each transaction alone on the
parent's state, to check its signature and warm its keys. A profile of it showed where the time still went:

- Every key was walked down the trie twice, by the try and by the real run.
- The pool warmed only senders, so a builder waited for the disk once for each recipient, on one thread.
- With one thread a core, only four reads were in flight.
- BLAKE2b was 40% of the time spent updating the trie.
- Executing WebAssembly was about 3% of all processor time. There was nothing to gain in the compiler.

## Options

Blocks of 2,000 mixed calls over 2 million accounts, with a 64 MB cache and direct reads, on 4 cores. Each row is one process
with one thing changed: median and worst of 25 blocks, in ms, after 40 to warm up. The driver was trial code around `Importer`,
and was not kept. **The VM was shared, at a load of 45 to 115 on 32 cores**; the two runs of the kept design show the noise.

| | Pooled | Never seen | Building |
|---|---|---|---|
| **As kept** | 35 (55) | 101 (154) | 39 (125) |
| **As kept, again** | 38 (71) | 100 (223) | 40 (91) |
| Nothing runs ahead of the block | 45 (113) | 808 (1,898) | 47 (66) |
| 4 threads run ahead, not 16 | 38 (68) | 223 (418) | 37 (73) |
| 32 threads | 37 (49) | 92 (178) | 39 (50) |
| The pool leaves no footprint, and warms no recipient | 52 (74) | 90 (148) | 53 (102) |
| The block does not remember its reads | 44 (69) | 110 (162) | 45 (97) |
| BLAKE2b from BouncyCastle | 47 (154) | 100 (207) | 47 (161) |

A **footprint** is the list of keys that a transaction touched when the pool first saw it. Running ahead of a pooled
transaction is then a few reads, with no program. It costs about 50 ms of processor time a block, spent before the block.

| One operation, on one core | BLAKE2b, 100 B | BLAKE2b, 532 B | Ed25519 |
|---|---|---|---|
| BouncyCastle | 566 ns | 1,939 ns | 94 µs |
| Unrolled in Java by us | 407 ns | 1,701 ns | |
| libsodium | **262 ns** | **1,185 ns** | 79 µs |
| Corretto | | | **45 µs** |

We guessed that Corretto's key parsing was worth avoiding. It is 4% of a check, and the rest is the curve.

**Catching up.** Threads that finish a block's tries go on to the next block's. Alternating in one process, that took 8.4 blocks
a second to 8.8, and 9.3 to 9.8: much less than we expected, because four cores were nearly full already.

**After a restart** the first block took 946 to 1,109 ms in three runs, in a cold JVM. So a starting node executes its last eight
finalized blocks again until real work arrives. That takes 3 s, and the first block then took 208 to 236 ms. A node whose first
block arrives at once gains nothing.

**After an upgrade** only the program is cold. A never-seen block on newly compiled code took 163 and 204 ms, so nothing warms it.

**Not built then: keeping a try's result** when the values that it read are unchanged. The real run takes about 27 ms of processor time,
part of which is applying writes and would stay, and busy accounts would conflict. For that, a race could reach a root.

## The costliest blocks

`taskset -c` to 4 cores and `npm run fuel-prices -- kestrel` in `checks/`: 100,000 accounts, never seen, through the conformance
target, so JSON is included. Median and worst of five, in ms, on the same shared VM.

| Block | |
|---|---|
| 2,000 transfers | 84 (116) |
| Each of the four kinds of batch, and puts of 64 KiB | 61 to 190 (207) |
| 16 MiB of memory each | 82 (88) |
| Loops | 159 (**570**) |
| Signatures that only ZIP-215 accepts | 294 (496) |
| 1,000 puts, each under 448 branches (the script with more combs) | 166 (173) |

A body has room for about 4,400 deep puts, which by extrapolation is 730 ms. None of these was run on a large state, where
a batch's keys would come from the disk.

## Beside other hosts

`npm run side-by-side` in `checks/` (since [replaced](../node/measuring-the-real-node.md#smoldot)), on the same 4 cores: the same 25 blocks of 2,000 transfers over 100,000 accounts, never seen.

| ms | First block | Median of the last 15 | Worst of them | Leaves out |
|---|---|---|---|---|
| Kestrel | 811 | 95 | 138 | Finalizing |
| Ordo | 539 | 465 | 534 | Finalizing |
| smoldot | 5,533 | 4,792 | 5,395 | Fuel, the root and the disk |

All three reach the same root. This smoldot is itself compiled to WebAssembly, and asks JavaScript for each key, so its figure says
little about a native build.
