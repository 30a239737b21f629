# Ordo's speed: signatures on other threads, and less work between peers

**Problem.** Every quorum needs Ordo. At 300 transactions a second a validator or a full node took a third of a core, and on the fast preset a mixed network collapsed at 1,500.
Profiles put the thread's time in signatures, the trie's reads and writes, offers, and one mirror file for each key.

**Floor.** An Ed25519 check takes libsodium about 55 µs here. With 600 keys and four rounds a second, that is 0.26 cores for votes, and 0.08 more for 1,500 transactions.

All figures are single runs on a shared 32-core AMD EPYC VM whose load average was 60 to 90. Differences under 15% say nothing.

## One node, fed by five scripted peers

A full node follows 600 keys, with slots of 250 ms, blocks of 375 transfers and 50,000 accounts. It shares two cores with its feeder. The figures are of seconds 6 to 12, so they include some compiling.

| Commit | Adds | Its thread is busy | Cores | Import, median, ms | Slot to final, median, ms |
|---|---|---|---|---|---|
| `4ad6c838` | | 99% | 1.06 | 160 | 2,907 |
| `e8ab0b0c` | [Pages](ordo-pages.md), and one walk of the trie for each key | 85% | 0.86 | 46 | 243 |
| `bdd3523c` | A checking thread; bodies hashed once | 66% | 0.92 | 42 | 230 |
| `887b22f2` | The changes to gossip and tolls below | 64 to 66% | 0.87 to 0.92 | 41 | 236 to 244 |

At 4,000 a second on those two cores it fell behind: 44 blocks of 48, with its thread full. With slots of 6 s and 1,800 transfers, the import fell from 508 to 321 ms.

## Small networks at 300 transactions a second

Seven or eight processes and the lab share six cores. Validators have 100 keys or more each. The figures are of the first minute.

| | Before | After | Target |
|---|---|---|---|
| A validator's cores | 0.32 to 0.33 | 0.24 to 0.26 | 71% of before: **missed**, at 77% |
| A full node's cores | 0.33, with a profiler on | 0.135, at rest | 52% of before |
| Slot to finality, median, s | 1.66 | 1.14 | 1.1: **missed** |
| Building about 1,750, ms | 642, once and cold | 166 and 249 | |

## Validators on the fast preset

Three Ordos of 200 keys and one Kestrel for wallets shared six cores with the lab, and started cold into 1,500 a second. Finality went on, at a median of 0.6 s after the slot's start.
But they carried only about 1,400 a second, so the queue from the start never drained, and the run failed with 33,079 transactions not final. **The target of 1,500 is missed there.** Each thread was 93% busy.
After 25 s at 300 a second, which they carried with no queue, 1,500 still made one of 8,500 in 20 s.

| Part, in a like run with a profiler | ms a second |
|---|---|
| Taking votes | 128 |
| The rules, with signing and saving 200 keys' votes | 133 |
| Keeping copies. Of that, 103 is the search for the block of a copy that came late | 120 |
| Validating arrivals | 118 |
| Importing and building | 124 |
| The collector | 59 |

That search grows with the backlog, so it is the first thing to remove.

## What changed

- **Checking threads.** The node posts signatures in a ring of shared memory, and does itself whatever is not ready when it needs the verdict. So nothing became asynchronous, and a starved thread delays nothing.
  A block or a pooled transaction runs as if its signatures were valid, and again if one is not. The threads start only after 1,000 checks in one second.
- **Votes** go out 4 ms after they came, not 25. All of a node's keys share one message, where each had its own. An import no longer waits for a vote's disk writes.
- **Offers** entered three heaps for each peer. They now go in order of arrival whenever all fit.
- **A write's toll** comes from a set of rewritten nodes. Keeping all written keys in order took about a sixth of an import.
- **Resting** (N13.1) is most of the full node's gain.
- **The pool** keeps a quarter of the thread while blocks or votes wait, not a sixteenth, since with short slots they nearly always do. Vetted peers have three quarters, not half. Neither was measured alone, nor under attack.

## What did not help

| Tried | Result |
|---|---|
| Waking a thread at every fourth check | With no core free, waking took 10 to 12% of the node's thread. Now none is woken for a lone check, and they have the lowest priority |
| Building in slices of 45 ms (`dbd202ad`) | In 79 slots, 71 blocks of 360 against 55 of 512. No more was carried |
| A young generation of 48 MB | 10% fewer cores with short slots, none with long ones, and 70 to 85 MB more. Not kept |
| No parallel scavenging; huge pages for `malloc` | Nothing above the noise |
| A block built and thrown away, to warm V8 up | Kept, but its gain is not shown: first imports took 474 and 352 ms, against 552 before any change |

## What is left

An import takes about 80 µs of the thread for each transfer, of which the trie's reads have a fifth, its writes a third, and the collector a tenth. To go much further, a block must run before it arrives, or on several threads.
Votes beyond the quorum are still checked.

## A second reader on the restated tests

Compared with `82e20c19`, by one who did not write them.

| Test | Verdict |
|---|---|
| disk, a flipped balance | As strict, same harm. A whole page is now damaged, so the node might have stopped before it was asked. It does not: left alone, it ran for 8 s, past block 100. That rests on the layout of the genesis, not on speed |
| losers, nothing left on disk | As strict, with pages for entries. A leaked `state/` record, which is new, would not be seen |
| losers, a state stays whole | Same harm, and it now checks that the other block is gone. Pages are read through the cache, but each must be in the database |
| wants, an author takes fewer | As strict at the new bound of 2U. It sets `lateMillis` by hand, so nothing tests that late jobs add up, or that a prompt one resets the sum |
| features | As strict. Bit 2 is now known |

The other added and changed tests were read for races, apart from the vector generators and what was only deleted.

- **routes, "a node that rests"** asserted distance 1 as soon as the node rested. But while a starved member's round stands still, the two can count their distances up, and the node rests at a greater one.
  It now waits for the same Route. This was found by reading, and never seen to fail. The change has had no second reader.
- **fast, a payment** submits once, so a stall as long as the deadline for a keeper's copy would fail it. Left as it is.
- **fast, what a library asks** accepts a closed socket, as R3.2 allows. So a slow machine cannot fail it, but a node that never answered the waiting call would pass.
- **checks, another thread's verdict** needs a thread of the lowest priority to run once in 90 s. Left as it is.
