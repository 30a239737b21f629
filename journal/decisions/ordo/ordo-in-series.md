# What Ordo does in series

This page describes Ordo's source. Kestrel's developers should not read it.

## The problem

Among 600 validators at 4,000 payments a second, [one slot in six was lost](../../runs/where-the-time-goes.md): a parent's spreading, an Ordo's import and its building did not fit in 400 ms.
We looked for what waits for what, and for what is done twice. **A payment costs about as much as before.** The gains that stayed are in who authors, and in rare long waits.

All figures are **local,** from a crowded machine whose speed moved by a sixth between equal runs. Unless said, they are of
`bin/lab bench member --client ordo --keys 10 --slot-millis 400` at 4,000 a second, with three cores for the node.

## Where the time goes

| CPU at `d0e2cd2ae`, by `perf` | µs for each payment | Floor |
|---|---|---|
| The node's thread | 127 | 40 |
| Payers' signatures, each checked once | 72 | 48 |
| Validating, without those | 36 | 8 |
| Rehearsing, importing and building | 77 | 20 |
| The wire | 54 | 10 |
| V8's collecting threads | 22 | 3 |
| V8's compiling, half a minute after the start, and the rest of its threads | 29 | 2 |
| Votes' signatures | 33 | 15 |
| The rest, mostly LevelDB | 13 | 3 |
| **In all** | **463** | **150** |

A signature's floor is libsodium's time in a loop here. The others are the [earlier estimates](ordo-less-work.md).

| For 1,600 payments, ms | Importer | Author | Floor |
|---|---|---|---|
| Rebuilding the body, or choosing it | 4 | 6 to 8 | 1 |
| Executing, with 92% and 78% of the calls replayed | 15 | 20 to 25 | 4 |
| The new trie, and handing it over | 30 | 20 to 30 | 12 |
| The rules, and the syncs | 13 to 25 | 3 to 10 | 4 |
| Making the announcement | | 4 | 2 |
| **In all** | **60 to 75** | **55 to 75** | **about 22** |

With two cores the executing thread waits for one about two thirds as long as it runs.

## The changes that stayed

| Change | Its own gain |
|---|---|
| **A laden node gives way to a quicker author** (B8.1), and makes no head start for that slot | With 26 keys of 40 in two Ordos, at 3,000 a second, they authored 15 of 19 open slots and 28 of the 56 others. One run, in which imports were only just heavy |
| **One thread compiles a scheduled program for all,** once its block is final | On the fast preset, the block that enacted 3.5 MB took 640 ms to import, and then 160 to 190. The chain's longest pause fell from 5.07 slots to 2.65. One run each, of three Ordos and a Kestrel |
| **That program is checked once,** not again when it is enacted | 70 to 80 ms, and a pause of 2.62 slots. The block that schedules it still took 340 ms in the run before |
| **An import stops** once finality has ruled its block out. One that leads nowhere gives way to a new head, once, since votes may need it | Not timed. After a partition, two starved Ordos' logs showed 0.7 and 2 s spent on a block that was already ruled out |
| **Building starts while the rules wait for the disk** | Not timed. An author with a late parent used to wait for its own prevote's two syncs, which take 12 to 20 ms |
| **The announcement leaves before the block is stored** | Storing takes 2 to 9 ms in a trace. The whole path's 65 to 85 ms hid that |
| **What is in sight (S7) is worked out once for all keys** | Not timed. With 150 keys, the loops over them were a quarter of the node's thread in a profile |

## What was built, and removed

### Collecting after each block (`6a2870bd3`)

Nearly all that a block allocates lives until it ends, so each young collection during it copies that. With a young generation twice as large, and a collection just after the block, almost nothing survives.

| | Without | With |
|---|---|---|
| Rehearsing and importing 86 blocks, side by side: µs a payment, in all threads | 78, 96, 92 | 64, 77, 82 |
| Collecting in the whole node, µs a payment | 29 | 19 |
| With `--slowdown 1.5`: median prevote, ms | 188, 198; 186 | 452, 331; 450 |
| Prevotes missed | 0, 0; 0 | 8, 9; 5 |

The runs after the semicolon had the other changes arranged to part this one from them. We do not know why it lost. **A gain at ease said nothing about the edge,** and we had landed it before we tried that.

### The vote before the listeners (`22e4e2cdd`)

The pool takes 5 to 7 ms over a new head, during the vote's first sync, and the second waits for that. We put it off, and the next rehearsal too.
From the verdict to the signature then took 9, 13 and 18 ms, against 13, 16 and 18. But a peer saw the prevote no sooner: 66, 85 and 81 ms, against 68, 68 and 79. Probably the same work then came between signing and sending.
On a slowed host less of each block was replayed, so both went.

### Batches of payers' signatures (`a14477ebf`)

They had been [counted and not built](ordo-less-work.md). E7 has the cofactor, so a batch gives exactly its verdict. We wrote the field on vectors of two floats, with twelve limbs.

| | Ours | Beside it |
|---|---|---|
| Two products, ns | 75 in one piece, and 52 by halves, since V8 then spills less | 62 in the votes' arithmetic, and about 31 in libsodium |
| Two squares | 35 | |
| Adding a point | 195 | 210 in the votes' arithmetic |
| A signature in a batch of 8, 32 and 64, µs | 55, 50, 46 | 50 in libsodium |

The arithmetic alone was three fifths of libsodium's time. So with no overhead at all it would save 6% of the node, for 400 lines of our own.

## Not resolved

With `--slowdown 1.5` the node needs 2.2 to 2.5 of its three cores, and is at its edge. There the final build prevoted after 264 and 231 ms, and missed 1 and 2. One without these changes, but for giving way, took 113 and 130 in turn with it, and missed 4 and none.
That one's five runs ranged from 113 to 198 ms. The final build also has three later changes to the pool and the network. We found no cause by reading, and had no quiet machine. **It may be a loss, and should be timed first.**

## What stands in the way

The node is at three times its floor in CPU, and its two paths are at three times theirs. No function has 4% of it, but for libsodium's.

- **A node that falls behind loses its rehearsal,** so an import goes from 25 µs a payment to 50, and to over 100 if the pool has not seen the signatures. That is why the edge is a cliff.
- **The new trie** is two thirds of an import. Its hashing is 7 µs a payment, and the rest is mostly waits for memory.
- **Every vote is checked,** where a quorum would do for the node itself. That would save up to a third of 33 µs, but relaying and the turns need the others.
- **An author's order differs from its rehearsal's,** and it chooses only once its slot has begun. To keep that order would save about 12 ms, by the trace.
