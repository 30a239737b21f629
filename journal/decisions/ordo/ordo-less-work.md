# Less work for each payment in Ordo

This page describes Ordo's source. Kestrel's developers should not read it.

## The problem

Among 600 validators an Ordo needed 187 ms to import a block of 2,400, and 258 to seal its own, in a slot of 400. Its threads waited for cores as long as they ran, so only less work can help.
Its memory also rose by about 4 kB for each payment, to over 1 GB on the full preset.

We sampled every thread with `perf`, under `bin/lab bench member --client ordo --keys 10 --slot-millis 400` at 4,000 a second. The node had two cores of a crowded machine, and fell behind.

| At `aaa3bdf2b` | µs for each payment offered | Floor | |
|---|---|---|---|
| The node's thread | 120 | 40 | Look-ups by short id are a fifth |
| Payments' signatures, on three threads | 80 | 50 | None is checked twice |
| Executing, without those | 88 | 20 | Hashing is a tenth, and the program a fifteenth |
| Validating, without those | 40 | 8 | A quarter is reading LevelDB |
| The wire | 43 | 10 | |
| V8's collecting and compiling threads | 43 | 5 | |
| LevelDB's compaction | 34 | 3 | A quarter is its checksum, in software |
| Votes' signatures | 28 | 15 | |
| **In all** | **484** | **150** | |

The floors are estimates, from the earlier pages.

## The changes

| Change | Why |
|---|---|
| **One cache of pages, in shared memory** (`shared-pages.ts`) | Each thread had its own buffers for the same pages, and each kept a whole block's slab alive. That was most of the rising memory. The validating thread's cache was small, so it read from LevelDB |
| **LevelDB compacts less** (`bin/build-leveldb`) | Its checksum uses the processor's instruction. Reads no longer hasten a compaction, and a table is written 64 kB at a time |
| **Host functions cross into the instance less** | A payment allocates 39 times, and each charge read and set the fuel. An overlay also remembers its last keys, since 7.3 look-ups are of about 2 |
| **An author has a deadline** | See below |
| **V8 inlines as it likes, and keeps its code** | It had compiled the authoring loop again at each turn. The limit on inlining had been set for cold starts |
| **A rehearsal's accesses are three lists** | The collector copied an object for each |
| **Accepted payments go to their files together** | Two system calls for each were a tenth of taking it, by a profile. This and fewer look-ups in the pool were not timed |
| **sr25519 is loaded at need** | Its loader took 270 ms and 18 MB in each of four threads |

### Each one's gain

One thread executed the same 58 blocks of the benchmark's mix, with signatures known. The builds ran at once on one core of the crowded machine, which makes them comparable within 2%, and that on two cores. Times are CPU, in µs a payment.

| Change | Validating | Importing | With V8's other threads |
|---|---|---|---|
| None | 22.9, 22.9 | 73.9, 73.3 | 117, 115 |
| The shared cache | 24.3, 23.2 | 72.4, 70.7 | 116, 113 |
| And the host functions, with a walk that has one generator | 21.5, 20.6 | 66.6, 66.2 | 108, 103 |
| Full inlining, against 23.2, 68.3 and 110 in its own run | 21.8 | 61.8 | 102 |
| Three lists, with a rehearsal, against 27.6, 27.5 and 84, 82 in its own run | | 26.8, 26.0 | 81, 78 |
| Receipts kept encoded, and the overlay's journal as lists, against 70.6, 59.6 and 88, 74 in their own runs | | 68.9, 56.8 | 86, 70 |

One thread cannot show what sharing gains, or compaction. Those show in the whole node. Six builds ran side by side on the quiet machine, three times, with three cores each, at 4,000 a second and blocks of 1,600. Its cores waited 17, 9 and 19 s for the host.

| Build | All, cores | Prevote, median ms | Slot's start to announcement | Peak memory, MB |
|---|---|---|---|---|
| `aaa3bdf2b` | 2.26, 2.00, 2.01 | 135, 102, 99 | 156, 86, 98 | 1,269, 1,237, 1,228 |
| The first four changes, and sr25519 | 2.08, 1.90, 1.86 | 123, 107, 100 | 140, 94, 100 | 935, 928, 927 |
| **And full inlining** | 2.04, 1.77, 1.78 | 118, 93, 91 | 129, 99, 88 | 963, 924, 943 |
| Or young collections on one thread | 2.09, 1.84, 1.84 | 124, 113, 101 | 130, 91, 101 | 941, 928, 936 |
| Or code that is kept, with a young generation three times as large | 2.00, 1.86, 1.81 | 122, 96, 91 | 103, 86, 85 | 1,140, 1,111, 1,121 |
| Or huge pages and larger arenas for `malloc` | 2.08, 1.87, 1.85 | 142, 98, 90 | 121, 106, 97 | 971, 919, 941 |

We took the inlining, and kept code without the larger generation. Those two halves were not timed apart. The lab failed the first run of the last two rows.

**Memory,** on the full preset at 300 a second (`npm run feed`, one run each): after 240 s a validator had 732 MB, and rising by 1.7 a second. It now has 508.
We took that for level, and the executing thread's 110 MB of buffers for garbage. But in a run of 348 s those rose steadily to 168 MB, by 1.5 kB a payment, which is the size of a payment's pages.

**That was a leak.** A block's pages come to the node's thread in one buffer, which is counted where it was made. The cache kept an oversized page as a view of that buffer, and weighed only the page. It now keeps a copy.
In a run of 132 s those buffers stayed between 5 and 29 MB, where they had risen to 68. The process ended at 317 MB, and peaked at 365. [Two longer runs](ordo-intake.md#memory-in-a-long-overload) bear that out, and show a slower rise elsewhere.

### Beside 0.2.0

These are **local figures,** from a crowded machine, since the run on the quiet one failed to build. `7cca5b06` and `94a3fbb6` took turns, on seeds 6631 to 6633. The new one also has all other changes since, such as the relay trees.

`bin/lab bench member --client ordo --keys 10 --cores 2 --rate 2000 --slot-millis 400 --warm-up-seconds 20 --seconds 16`

| Blocks of 800 | 0.2.0 | New |
|---|---|---|
| Announcement to prevote, median ms | 192, 186, 155 | 50, 57, 61 |
| Slowest | 335, 382, 270 | 74, 103, 107 |
| Slot's start to announcement, median | 77, 96, 84 | 49, 49, 67 |
| Left out of its blocks | 5%, 8%, none | None |
| The node's thread, cores | 0.78, 0.82, 0.75 | 0.30, 0.33, 0.38 |
| All threads | 1.21, 1.27, 1.19 | 1.01, 1.08, 1.22 |
| Peak memory, MB | 390, 387, 389 | 723, 716, 713 |

Neither missed a prevote or a turn. So the waits are a third of what they were, but the work is hardly less, and the memory is nearly double.

### A late author

It used to fill for a quarter of a slot, however late it began, and then needed as long again for the new trie. Now the whole block is due three fifths into its window, and a late author has a quarter of the window, but at most half of what is left of its slot.
The executing thread times the end of every import by the clock, so the estimate includes waits for a core. It stops filling when just that much time is left. An author that is on time may thus fill for longer than before, which drains a backlog.

A network of slow Ordos then carries (slot - spreading) / (import + build) in each slot, and loses none. On the hosts above that is 240 / 0.185 = 1,300 payments, where 1,600 are offered. **That is arithmetic.** No network has been run with and without it.
In the first run above, which was short of CPU, the old build missed 2 turns of 12 and left out 19%, and the new 1 and 9%.

## What failed, and wrong guesses

- **BLAKE2b as WebAssembly** (`4b1f10f90`). We took the call into libsodium for most of a hash, and it is a quarter of a microsecond. Ours took 340 ns against 420 for 80 bytes, and 1,600 against 1,440 for a full branch.
- **We expected the shared cache to halve the waits for memory** in one thread, since it has two levels of pointers fewer. Copying each entry out takes that back.
- **Editing the trie a subtree at a time** (`a769da117`), so that the copies of nodes die young. They were a third of what the collector copied, yet a plain import took 70.6 and 59.6 µs against 68.1 and 58.5. Sorting the cells visits every node once more.
- **A young generation of 64 MB** gains 5% on one thread. Allocating through memory that is never in the cache takes back most of what the collector saves.
- **We took the rehearsal for a luxury** that a starved node should drop. It adds 14 µs to a payment's work, and takes 26 off the import. So it stays.
- **Batches of payers' signatures** were counted and not built. A batch needs about 1,200 products for each, against libsodium's 3,100. But a product in V8's WebAssembly is 540 instructions, or about 250 in two lanes, against 150. That would save a third of a signature, or 4% of the node, for much more arithmetic of our own.
  We found no package with a quicker native Ed25519.

## What stands in the way

The node takes about 445 µs for each payment, three times the floor, and no part has over a quarter.

- **An import makes about 8 kB of objects for a payment,** and a third of that lives until the block ends. The collector and the waits for those objects are about 30% of it. Nodes and cells in typed arrays would remove that, but the reference would no longer read as the spec does.
- **Signatures are a fifth** of the node, and only native code is quicker.
- **The node's thread** spends most on offers and votes, each of which comes from several peers.
- **The reference has 9,261 lines,** of which 7,186 are not blank or comment. About 850 are only for speed: `curve/`, the checking threads, recordings and the head start.
