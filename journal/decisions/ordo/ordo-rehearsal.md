# Ordo rehearses the pool on the head

This page describes Ordo's source. Kestrel's developers should not read it.

## The problem

At 4,000 payments a second and slots of 300 ms, Ordo prevoted 131 to 160 ms after a block's announcement on a quiet machine, and four fifths of that was the import.
Among 600 real validators it set the ceiling, at 2,260 a second: spreading, importing and building come in series, and took more than a slot.
Yet the executing thread lay idle between blocks, while the pool held nearly all of the next one.

## The design

Between blocks the executing thread builds a block that nobody will see, and records each call's reads and writes (`recordings.ts`).
The first real block on that parent, imported or built, takes over the overlay without its writes. So it finds its trie nodes read already.

A call sees only its input and what it reads, and cannot ask for its fuel. So if its reads hold, it does the same. Only the write tolls (H5) depend on the rest of the block, and a replay works those out anew.
A call runs again if a read differs, if it asked for a next key, or if the tolls take it past its limit. In the benchmark 91 to 93% of the calls are replayed.

| Question | Chosen | Not chosen |
|---|---|---|
| When to run ahead | On each new head | Once, when it is pooled. The input has the parent's hash and number, and the program reads both |
| What each call sees | The writes of those before it | The parent's state alone. A sender's second nonce would then never be recorded |
| A block that comes meanwhile | The thread looks at a shared counter after each transaction. A call gets at most 20 million fuel | A job that the block waits for |
| What is pooled after the author has chosen | It is passed over while a block is on its way | Running it, which is a third more work for nothing |
| An author | The same rehearsal | Beginning the real block early, as before. That needed a forecast of the turn, and was lost with any replaced payment |
| Conformance | It rehearses none, all, or most in another order, by the parent's hash | A path that only a node takes |
| Who | Nodes with keys | Full nodes, whose wait delays no vote |

The early block and the warm-up went. The warm-up had never run with slots as short as T.

### An author's head start

Among 600 real validators an Ordo then still took 87 ms to build 800 payments, against Kestrel's 11, and all that came meanwhile waited for another slot. Two thirds of it was the new trie.
So just before a slot in which a node has one of the first two ranks, its thread also makes the state that the rehearsal has come to (`head-start.ts`). A root depends only on keys and values, so the block is written as corrections to that state. One that would need over half corrected starts from its parent.

With 82% of 1,200 payments in the head start, ending a block took 17 and 20 ms, against 34 and 41 without. It stored 989 pages against 856. Those are two runs of one thread on a crowded machine.
Importers could gain as much, for a sixth more disk and a third more work on the trie in every block. They do not get it, since crowded hosts gain only by less work.

An author's three jobs are also sent together, where each used to wait for the node's thread. That was not measured alone.

## What was measured

`bin/lab bench member --client ordo --rate 4000 --slot-millis 300 --seconds 35 --keys 10`, on the quiet machine, with three cores for the node and other such runs beside it. Each figure is one run.
The first of each pair is from a turn in which the host was short of CPU (6.5 s of waiting, against 1 s). The new build is `a12a3070`, which also has the cheaper checks of votes.

| Build | Prevote, median, ms | Slot's start to announcement | Left out of its blocks | The node's thread; all, cores |
|---|---|---|---|---|
| `9325c9d4` | 215, 161 | 198, 160 | 28%, 14% | 0.74, 0.62; 2.45, 2.15 |
| New, with the rehearsal off | 146, 130 | 132, 130 | 19%, 3% | 0.58, 0.54; 1.99, 1.85 |
| New | 88, 75 | 104, 89 | 9%, none | 0.57, 0.53; 2.06, 1.91 |

So the rehearsal alone takes 55 ms off a prevote, and costs 0.07 cores.

| From the entries' arrival, median ms | `9325c9d4` | New | Floor |
|---|---|---|---|
| Rebuilding and storing the body | 4.9 | 2.7 | 1 |
| Executing, and the new trie | 130 | 47 | 12 |
| Keeping the state, and the rules | 1.7 | 4.0 | 1 |
| Saving the rounds, and then the log | 19 | 11.5 | 4 |

The floor of executing is for 1,300 payments with every call replayed: 6 ms of hashing, 3 for `end`, and 3 to move 1.6 MB of nodes.

### Each change to execution

One thread executed the same 120 blocks of the benchmark's mix, with signatures known, beside the other build on a crowded machine. Equal runs differ by a tenth there. Times are that thread's CPU.

| Change | Before and after, µs a payment |
|---|---|
| Keys as bytes, cells in the trie's nodes, and libsodium's binding called directly | 88 and 73, 73 and 63 |
| Those, a trie that is opened along the cells' paths, and next keys that search only new keys, against the first build | 56 and 43 |
| Replaying, against the first build | 83 and 41. The rehearsal itself took 52 |
| Nodes encoded straight into their pages, and most branches copied whole and patched | 30 and 30, 35 and 33, with a profiler on the new one only. The trie's part of a profile fell by a seventh |

An overlay now keeps every node that it reads, and so their pages. Fuel bounds that: a program that only read could hold about 600 MB for the length of one block. The shipped one holds a few.

### Pruning under load

With only 40 states kept, four passes of 6 to 9 s ran back to back at 4,000 a second. No vote of 115 was missed, the median prevote was 83 ms, and the node took 0.35 cores more. That is one run. A pass over the real 9,600 states was not run.

## What failed, and wrong guesses

- **We expected the glue to be the cost,** and that keys as bytes would halve the import. They took a sixth off. A loop over bytes costs 1.3 ns each in V8, a view 40 ns and `.buffer` 20, and much of the rest is cache misses.
- **Clearing only the memory that a call had stored to** (`17460528`) gained nothing: 37.0 and 37.5 µs, 38.9 and 39.6.
- A young generation of 64 MB, more inlining, and huge pages for `malloc` were each within the noise.
- **A host three times slower missed every vote,** in a run with three cores. That run could not have passed, since it left the node one core's worth.
- The test of next keys first passed with the rule taken out, because the call also read the key that it found.

A second thread now validates while the first has over 512 waiting, since on a host three times slower one would be just too few. That is arithmetic, and was not measured.

## The lazy pool

It was not built. It applies only to a node whose offers no peer wants, and on the mesh there is none. By the profile it could save about 35 µs of a payment's 480, since the signature is most of validating and must still be checked.

## What stands in the way

- **The new trie,** which is two thirds of a replayed import. Two fifths of it is hashing, at seven calls and fourteen compressions for a payment.
- **A node that is behind gets no rehearsal,** nor does an author whose parent came late. A plain import still takes about 80 µs a payment, and no part of its profile has over a sixth.
- **An author replays only 77 to 89% of its calls,** since it orders by priority what was rehearsed as it came. Its replay and its choosing take about 20 ms.
- **A core in all is out of reach.** Scaled to 4,000 a second from a profile at 2,400 on the crowded machine, the payments' signatures take 0.26 cores, the votes' 0.11, the executing thread 0.3, the collector and compiler 0.15, and the node's thread and the wire about 0.6.
