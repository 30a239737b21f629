# Updating rows in place, and hashing in lanes

**Problem.** Of the 192 µs that `25bae47e` spent on a transaction in catching up, 19 went to the trie's update, half of it hashing, 15 to writing and 21 to lookups.
The update made an object for every child of every node that it touched, copied a subtree once for each level above it, and hashed one node at a time.

**The floor** on this machine (AMD EPYC, AVX-512). A transaction changes 5.3 kB of rows and needs 25 BLAKE2b compressions. At 34 ns each those are 0.9 µs, and we put reading and writing the rows once at 2.

**Choice.** Seven changes in eight overwrite a value with another as long, so their rows keep their shape. Such a row is copied once, straight into the cache, and its new values, hashes and links are written over the old.
That also says which words its [patch](rows-as-patches.md) needs. Rows are taken a level at a time, which gives the hash its lanes and lets waits for memory overlap.
Any row that gains or loses something goes to the general `TrieUpdate`, with the rows below it already done, so there is still one piece of code that knows how the trie grows and shrinks.
A rejection is confirmed by the general code alone, so a bug in the short way stops the node and does not condemn a block.

## Each change by itself

The store alone on 10 million accounts and two cores of a busy machine, in µs of processor time for a transaction, once warm. Ranges are over two to five stretches of 150 or 200 blocks, from one or two runs.

| | Update | Writer | Sweeping and pruning | Lookups | Garbage, kB |
|---|---|---|---|---|---|
| Before | 16.3 to 18.3 | 9.1 to 10.1 | 5.6 to 7.0 | 8.6 to 11.9 | 32 |
| In place, with patches | 13.7 to 15.0 | 7.1 to 9.1 | 1.6 to 2.1 | 8.0 to 10.1 | 21 |
| And rows touched ahead | 14.0 to 14.4 | | | 8.0 to 8.6 | 21 |
| **And lanes** | **8.4 to 9.3** | 6.0 to 7.2 | 1.3 to 2.0 | 7.6 to 9.9, and once 16.7 | 19 |

The garbage includes the cache's own slabs and the test's changes. We could not show that touching rows ahead gains anything for the update.

## The hash

Nanoseconds for a compression, on messages of five blocks:

| libsodium | Plain loops over arrays, which C2 turns into vectors, without the loading of messages | Vector API, working words in an array | **Vector API, in registers** |
|---|---|---|---|
| 222 | 63 at 256 messages, 99 at 32, 314 at 8; the same on AVX2 | About 96, in the store's profile | **34** |

The plain loops need no incubating module and no warm-up, but a level seldom has enough messages. They were only a microbenchmark. The form with an array is in `124ab907`.
The module is loaded late, and a thread warms the code only after 150,000 hashes, so a restart does not meet it. The thread knows that it is compiled when it stops allocating. Until then, and with under four lanes, libsodium hashes.

**The compiler was a cost of its own.** It compiled the update's main loop seven times, with everything inlined, for 6 s in all. `jvm.options` now keeps those methods apart.

## Reads

A row in the page cache used to count as on disk: a trial guessed its value, advised the kernel, read it, and ran again. One `preadv2` with `RWF_NOWAIT` now brings it or fails at once.
In a node's profile, lookups and fetching fell from 20.6 to 16.3 µs, although most cold rows now take two reads. Half of the rest is waiting for memory: three dependent misses for each cold row.

## The indexes

Indexing finalized transactions by hash and by nonce took 8.3 µs. Sorting each batch and decoding the block once made that 5.5. Packing many entries in a record would save most of the rest, but a search would then read hundreds of records, so it was not built.

## Long chains, and joining

Catching up on 12,000 blocks of five transactions was bound by the consensus thread, which spent 41% of its time hashing headers to ask whether their bodies were empty, for thousands of them at each event. A header now remembers.
The walk over all bodiless headers is still there.

In a join of 0.8 GB, the servers spent 5 s on AES-GCM in plain Java, since only C2 uses the processor's instructions, and the joining node 2 s of its 33 on hashing proofs, and 10.5 on compiling.
The first has a flag now (400 MB took 0.8 s with it, and 2.7 without), and proofs are hashed in lanes. [The results](../../runs/earlier-import-results.md) have both as a whole.
