# Joining by proven ranges

**Problem.** A new node cannot execute millions of blocks to reach a 40 GB state, and cannot trust whoever gives it a copy.

**What travels.** Bare pairs with a proof at each end are the smallest, but the receiver must rebuild a partial trie
between two edges, which is subtle code that both clients would need. We send the trie nodes themselves (N10). The
receiver walks them from the root until one is missing, with the same code that reads any proof. Measured on accounts, that costs
29% more bytes: 4,284 MB for 3,329 MB of keys and values. The other design was not built.

**Splitting the work.** Keys sit under a few 32-byte prefixes, so cutting the key space evenly gives one peer everything.
Instead, the bytes that one answer's keys share show how dense the keys are there, and the rest of that range is cut at
that byte and the two before it, until 16 ranges are open. A wrong guess costs one empty answer.

**Its own command.** `kestrel join` runs before `kestrel run`, rather than inside it. Inside, a network whose nodes all
restarted would have each waiting for the others' state.

**Measured** at `71de524`, once: 30 million accounts, from two Kestrel peers while the chain moved on, each on a VM of 8 cores, with `-Xmx2g`.
It was killed with `kill -9` after 25 s and run again.

| | Pairs | With proofs | Rate |
|---|---|---|---|
| Before the kill, to the last checkpoint | 9.2 million | 1,892 MB | 85 MB/s |
| After it | 20.8 million | 4,284 MB | 76 MB/s |

Peak resident memory was 1.4 GB, the node was caught up 9 s after the join ended, and the first estimate of time left was 119 s
against a true 77. **The aim of 100 MB/s was missed by a fifth**, and we did not profile it; one thread loads what 16 fetch, and the VMs' tunnels use their cores.

**Left.** If no peer keeps the pivot's state any longer (256 blocks, or 25 minutes), the join starts again on a newer block instead of
healing what it has. The genesis state is loaded first even though it is thrown away. Ordo served only a small state, in the tests.

**A bug that only the archive showed.** On the trimmed Java runtime, TLS loaded the native crypto provider before we had set the property that
enables its Ed25519, and `join`, which connects before it verifies anything, crashed. The property is now a JVM flag, and without it the portable verifier is used.
