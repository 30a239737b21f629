# From a start to a vote, and to a block

**Problem.** In a trace, a Kestrel that had been down for a minute listened after 3.3 s, imported its first block after 7.2, and voted after about 11.

## The floor

A trusted log may be a copy, so the claim cannot be skipped, and resuming needs a fresh block too. The time is that until the claim is out, then 0 to 6 s for a block, and then about 1 s for finality.
With the claim out after 2.4 s, that is 3.5 to 9.5 s. No safe rule that we know gives 6 s at every moment of the slot.

The 2T before a draw only lets a twin's vote be fetched, and peers' bitmaps say at once whether there is one. So three members' word ends that wait (S13.2). A node then voted after 4.5 s, in one run of ten processes, where it had been down for 24 s.
In [the timed runs](../../../docs/results/outages.md) it took 10 s each time, so the claim missed the block. We have not traced why.

In 120 simulated starts of a backup with a copied log beside a working key, the backup took the key in the same 10 with the rule and without it. In the one that we traced, the original had missed the one round that the backup saw. That is still open.

## The work of a start

CPU for a start and twelve unseen blocks, on one core of a busy machine. Each is one run.

| | s |
|---|---|
| Before | 14.8 |
| Without warming the signature lanes, which now begins five times later | 11.5 |
| That, and without the cache's profiles. Not kept | 11.1 |
| That, with only the quick compiler. Not kept, since it gives up peak speed | 6.2 |
| With the lanes later, and the changes below | 9.5 to 10.2 |
| Most of those, and the optimizing compiler at nice 12. Not kept: it cannot be undone without privileges, and would starve a busy node's warm-up | 7.4 |

These were not measured one by one:

- About 800 classes missed the cache because their jars were signed. The build now takes the signatures off.
- Netty put the identity in a key store, which ran PBKDF2. A dialler also made a P-256 key that nobody used, in 0.1 s.
- TLS and the verifier load while the files are opened.
- An answer of 26 headers had 1.4 MB, since each came with its justification. It now has one for 32 blocks.

A restart within the rehearsal was tried and removed: a restarted key may not seal, so building would miss the cache. The saved rounds are still decoded three times, which took 0.2 s for 8 MB.

## A key that votes but may not seal

We thought that 30% returning was slow because serving them delayed the voters. The traces showed late blocks instead. A returned key votes six slots before it may seal, so it counted as heard, and its slots waited for a backup, once for 3 s.
It now goes last for 7U after a `silent` heartbeat (B8). We first counted `untrusted` too, which would have let a standby take a working key's turns away for ever.
The p99 is 7.0 s against 8.0 and 8.3 at `25bae47e`, together with quicker imports and gossip, which we did not part from it.
