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
Senders whose long runs fail at their second transaction cost an author a round each, so a pool full of them takes up to 16 rounds. A new origin's first batch may hold 32 slow transactions.
A thread that hangs no longer stops the node's heartbeats. Nothing notices it, and no scenario covers that.

## What was measured

All on a shared machine whose load was 80 to 95 on 32 cores, where an import cost about twice what the study found. Each row is one run, at 4,000 a second and slots of 300 ms, with three cores for the node.

| Supply | Build | Node's thread, cores | Prevote, median ms | Prevotes |
|---|---|---|---|---|
| One feed, from a real Kestrel | Before | 0.74, at the 2,500 a second that it took | 533 | 10 of 40 slots |
| | Threads | 0.39, at 3,760 | 224 | 24 of 40 slots, and the source missed some |
| Mesh, `lab bench member` | Threads | 0.77 | 216 | 99, and 4 missed |

## What failed, and wrong guesses

- The first network runs used two Ordos with 300 keys each and a Kestrel, on five cores of a machine with a load of 115. A payment cost 300 µs to import, and the pools stayed small because intake was the limit. They showed nothing about the pool, and one build lost to the other by a factor that its code cannot explain.
- A Kestrel with 599 keys on two cores could not supply an even chain at 4,000 a second. Its blocks held from 0 to 4,000, so those prevote times are not of blocks of 1,200.
- The test that a block far behind gets half of the node's thread was expected to fail, and went with the slices that it tested. Whether an Ordo with a sixteenth of a core now keeps up was not measured, so [that bug](../../bugs/open/ordo-arrears.md) stays open.

## What is left, in order

1. The node's own thread on the mesh.
2. Execution itself.
