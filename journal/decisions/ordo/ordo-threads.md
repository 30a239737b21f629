# Ordo runs programs on other threads

This page describes Ordo's source. Kestrel's developers should not read it.

## The problem

At 4,000 payments a second Ordo's one thread was 85 to 97% busy, and it missed votes. A profile gave 244 µs for each payment, of which importing was 101 and validating 39.
A second symptom had the same cause. Clients had a sixteenth of the thread whenever a block was in hand, and on the fast preset one nearly always is. So an Ordo that served wallets took 450 payments a second.

## The design

A trie page never changes, so executing is a function from a state's address and some bytes to a verdict and new pages. Threads read the node's own LevelDB.
They share a counter of pages and a table of valid signatures, and nothing else. The node's thread does every write.

| Question | Chosen | Not chosen |
|---|---|---|
| Pages that the database has yet to write | Each job carries those that its thread lacks, and names those still unwritten | The prototype kept the last four blocks' pages, and fell back to the node's thread if that was too few. One cache in shared memory would need a copy for each read |
| A job that fails, or a thread that dies | A local fault. The node decides whether a missing page is damage or a dropped state | Falling back to the node's thread, which is a second path that nothing tests |
| Conformance, pairs, plants, mutants, substitutes | The same threads | The prototype started none for them |
| Building | The pool chooses all the first places at once. The thread skips the rest of a sender that is left out, and the pool fills those places in another round | A round trip for each candidate. Or the order on the thread, which would need the pool there |
| Fairness in validating | An origin is charged an estimate when its transaction is chosen, and the thread's time afterwards. A batch ends at an estimated 8 ms | A batch for each origin, which makes each wait for a round trip of all the others |
| An answer for an old head | The batch goes to the thread again | Validating on the node's thread, where nobody is charged for it |

**Costs.** Peak memory was 1.4 GB at 4,000 a second. A start loads the sandbox twice. Bad signatures are no longer remembered.
Senders whose long runs fail at their second transaction cost an author a round each, so a pool full of them takes up to 16 rounds. An origin that turns from cheap transactions to slow ones gets up to two batches of 128 before it is charged. A first estimate of 0.25 ms for a new origin let it take 80 ms to another's 20, so its first transaction now ends a batch.
A thread that hangs does not stop the node's heartbeats. So one that leaves a job unanswered for 30 s, and 30 ns for each unit of a block's fuel, is a local fault. That is 105 s on the presets.
A shorter wait could end a starved node at each start, on one costly block.

## What was measured

All on a shared machine whose load was 80 to 120 on 32 cores, where a payment took 110 to 180 µs to import, against the study's 80. Each row is one run, at 4,000 a second and slots of 300 ms, with three cores for the node.
So only the first step is beyond the noise, and **the later steps' own gains were not measured**.

`bin/lab bench member --client ordo --rate 4000 --slot-millis 300`, for 20 s with `--keys 10`, unless said:

| Supply | Build | Node's thread; all, cores | Prevote, median and p99, ms | Missed | Authoring |
|---|---|---|---|---|---|
| Feed | Before | 0.90; 1.82 | Never | 54 of 54 | All 13 turns missed |
| Feed | All steps | 0.47; 2.16 | 155, 244 | None | No turn missed. 1,321 in the median block, and 7% left out |
| Mesh, 30 s, one key | All steps | 0.77; 2.62 | 216, 685 | 4 of 99 | One turn: 601, and 34% left out |
| Feed | Threads alone (`0e27182b`) | 0.64; 2.42 | 647, 7,281 | 42 | Void: the lab fell behind |
| Feed | And the early import and the patience for votes (`37c3a9e5`) | 0.49; 1.89 | 5,434, 13,856 | 49 | Void, likewise |
| Mesh | All steps | 0.67; 1.86 | 10,650, 18,894 | 48 | Void, likewise |

In the last run a block of 1,500 took 270 ms of its 300, so a node that had fallen behind hardly gained. There is no margin on such a host.

With a real Kestrel as the one feed, the node's thread fell from 0.74 cores at 2,500 a second to 0.39 at 3,760, and the median prevote from 533 ms to 224.

| Step | Evidence for it |
|---|---|
| Executing and validating on threads | The first two rows |
| Importing before announcing onward | None alone. The study timed what it overlaps at 7 ms, and 3 to 11 of waiting |
| 12 ms of patience for a vote's check | None alone. Before it, those checks were 28% of the node's thread in a profile |
| An offer holds its entry and holders | None alone. Those look-ups were under 3% on a feed, and grow with the peers |
| Marking for pruning on a thread | None. The study timed it at 80 ms for a block of 2,000. **No pass has been run under load** |

### The floor

The study's floors are 44 µs of the node's thread for a payment with everything on it, and 26 for a vote. Executing a block of 2,000 has a floor of 50 ms, and all else before the prevote 10.

| At 4,000 a second | Floor | Best run |
|---|---|---|
| Announcement to prevote, for 1,200 | 30 + 10 = 40 ms | 155 |
| The node's thread: 15 µs for a payment once execution has left, and 4,000 votes a second | 0.06 + 0.10 = 0.16 cores | 0.47 |
| Signatures: 8,000 a second at 50 µs | 0.4 cores | Not measured apart |

A profile of the executing thread is flat: the program itself 6%, hashing 11%, signatures that the pool had not seen 7%, the collector 7%, and resetting the instance 5%. The new trie is 25% in all.

## What failed, and wrong guesses

- The first network runs used two Ordos with 300 keys each and a Kestrel, on five cores of a machine with a load of 115. A payment cost 300 µs to import, and the pools stayed small because intake was the limit. They showed nothing about the pool, and one build lost to the other by a factor that its code cannot explain.
- A Kestrel with 599 keys on two cores could not supply an even chain at 4,000 a second. Its blocks held from 0 to 4,000, so those prevote times are not of blocks of 1,200.
- The test that a block far behind gets half of the node's thread was expected to fail, and went with the slices that it tested. Whether an Ordo with a sixteenth of a core now keeps up was not measured, so [that bug](../../bugs/open/ordo-arrears.md) stays open.

## What was left, in order

[The rehearsal](ordo-rehearsal.md) has what came of 0, 1, 3, 4 and 6, and the second validating thread.

0. [Refusals can fill the thread of an Ordo that serves wallets](../../bugs/open/refusals-fill-ordo.md).
1. **Measure on a quiet machine,** each step alone, on the mesh and the feed. The musts of 130 ms, and of 0.5 cores on the mesh, are not met in any run here.
2. **The node's thread on the mesh,** 0.77. One table for sightings, arrivals, pool and offers; no queue for a peer that wants no offers; four sources of offers in place of eight; fewer and fuller messages of votes.
3. **Execution's glue.** Keys as hex strings, a buffer for each argument and hash, and the encoding of `end`'s summary. Then prefetch: the validating thread has read the pages that the block will need.
4. **An author whose parent is imported late** has no time to begin early, and fills for 75 ms. Choose and prefetch while the parent is imported.
5. **Clients' submissions and copies are still validated on the node's thread.** An Ordo that serves wallets takes about 1,300 a second. Send them through `Arrivals`.
6. **Run a pruning pass at 4,000 a second.** Listing and sweeping are still on the node's thread, in slices.
7. Save a block's body for the rounds while it executes. A second validating thread, for slow hosts. Notice a thread that hangs.
8. With every sender of signatures on a thread, the ring of checks, `assumed` and `foresee` could go. `core/` has about 7,900 lines.
