# Ordo stores its trie in numbered pages

**Problem.** Each trie node and value lay in LevelDB under its hash. In a profile of validating and building transfers, reading those entries took a fifth of the thread.
Each was also a write of its own, and random keys kept [compaction](ordo-leveldb.md) busy. Decoded nodes, with 16 strings each, filled the heap.

| Option | Verdict |
|---|---|
| Larger caches and write buffers | [Tried earlier](ordo-leveldb.md). They only put compaction off |
| Keys by path, with a layer for each block | Not built. Ordo keeps every final state, and finds a nonce's fate by them |
| An append-only file beside the database | Not built. It needs its own syncs and recovery |
| **Pages of 2 KiB in the same database, under rising numbers** | Kept |

A branch is followed by the addresses of its children, so a node is read where it lies and is never decoded into objects. A leaf lies beside its value and its branch.
Pages go in the batch of their block, so durability is as before. Each block owns its pages, so dropping a loser (F10) needs no counts of shared entries, and that code is gone.
An entry with no address is found by its hash. Proofs are read so, and so are the states of formats 1 and 2, which therefore open unchanged.

**Gain,** by itself: see the first table of [Ordo's speed](ordo-speed.md).

**Costs.** An earlier release cannot read the new states, and must fetch the chain again. Equal values are no longer stored once. An entry is no longer checked against its hash when it is read, but its page is against a CRC-32.

**Wrong guesses**

- Pages first had the BLAKE2b checksum of other records. Over a million accounts that took 7% of the thread, and building was no faster than before: 180 against 190 µs a transfer, on a crowded machine.
- We expected reading in place to be nearly free. It waits for memory: the first read of a node is among the costliest lines of an import.
