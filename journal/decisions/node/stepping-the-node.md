# Stepping the real node in tests

**Problem.** The code that keeps the durability promises, between the engine and the disks, made its own threads and read the
system's clock. Tests inside the JVM covered 8% of it. Tests of whole processes ran it, but could not choose the order of
its threads, which is where its bugs would be.

**Options.**

| | For | Against |
|---|---|---|
| Real threads, with latches in the tests | No change to the node | Each order needs its own hook, and a test that waits is slow or flaky |
| Run the node inside the simulator | One copy of the wiring | A run of the simulator has no database and no program. That is what makes thousands of runs cheap |
| **Hand the node its clock, threads and network** (kept) | The real services, signer, store and RPC methods, one task at a time | The store's and the executor's own threads stay real, so only the order of the node's threads is chosen |

`TestNode` is the third. A test can hold back the disk thread, let all others finish, and check what a client or a peer could
know, before each write. `RandomFaultsTest` lets a seed choose which threads lag and who is killed or cut off. Its first 100 seeds, with four validators and
40 slots each, took 59 s and found nothing.

So the simulator keeps its own carrying out of effects. It finds faults in the protocol, and these tests find them in the wiring.

**What the table of threads showed.** Writing down what each thread may wait for showed two waits on the thread that signs.

- Before finalizing, it moved the pool off the forks that were about to be deleted, under a lock that a reorg holds throughout.
  Moving that to another thread would not have helped, since the engine signs nothing while a finalization is outstanding. Now finality does not wait for
  the pool at all. The pool keeps the unfinalized blocks that it has entered, up to its own size, and whoever finds that its head has lost its state moves it on.
  If a deleted block was beyond that size, its watchers are told that their transactions were dropped.
- After a divergence it ran the program again, to write the report. The import thread does that now.

**Do the tests bite?** We broke the node in three ways: reporting finality before the write, moving the pool on the disk thread,
and leaving the pool on a deleted fork. Each failed a test. The test that was written for the second passed at first, because
its pool was never behind and so took no lock. It now holds the pool back too.

**Coverage.** `bin/mvn -pl kestrel/node -am -Dcoverage verify` reports it. When this was written, tests inside the JVM ran 1,788 of the
2,045 lines of `node` (87%), and 742 of the 802 of `rpc` (93%).
