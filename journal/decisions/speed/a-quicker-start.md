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

## On short slots, under load

A validator with 150 keys on two cores was down for 2 s. At `8c6adde0`, at 2,400 payments a second on the quiet machine, it listened after 3.0 to 3.5 s, first imported after 5.3 to 8.9, was caught up after 7.5 to 11.1, and voted after 9.1 to 15.9.
The floor is the start, about five round trips for the blocks, their import, and then a claim's block and finality: about 4.5 s.

Both cores are full from the start until it is caught up, and the two compilers take a third. Blocks pile up meanwhile, so a slow start costs twice.
These are single restarts on a shared machine, at 1,500 a second:

| | Caught up after, s | Voting after, s |
|---|---|---|
| Resting in arrears at once, as before | 6.4 | 8.7 |
| **Listening for a twin first** | 5.8; 7.1 | 7.7; 8.7 |
| **And with no rehearsal of old blocks** | 5.4 | 6.7 |

- The 2T that a key waits for a twin's vote began anew after the rest in arrears. A node now puts that rest off until the wait is served. The time from being caught up to voting fell from 2.3 s to between 1.3 and 1.9.
- Each missed slot now takes the place of one of the eight rehearsals.
- Looking for others' claims read and hashed the same headers for every key. That was 6 of the main thread's 10 samples, even once the hashes were spared. The headers are now read once.
- Compiler threads at nice 10 gave nothing that we could tell from noise: caught up after 4.5, 7.5 and 8.4 s, against 4.8 to 7.4.
- The start cache already holds method profiles, and an earlier trial of a longer training gained nothing. Starting with Flight Recorder turns that cache off, so these profiles are thread dumps.

**What stands in the way.** From listening to the first import took 1.4 to 2.9 s here, and up to 5.6 on the quiet machine, of which the import is 0.5.
Opening 150 signing logs and their mirror was a third of the main thread's work.

### Where the time goes

This is a profile of one restart, at 1,500 payments a second on a crowded machine. It took 17 s of CPU in the 9 s until the node was caught up, and both cores were full throughout.

| Work | s of CPU |
|---|---|
| The optimizing compiler, and the quick one | 3.5; 2.9 |
| Executing the 10,000 payments that it had missed | About 3.3 |
| The consensus thread, a third of it at first in loops over 150 keys | 1.8 |
| Opening files | 1.3 |
| Validating peers' payments | 0.8 |

So nothing waits between listening and the first import: the cores are taken. Compiling is half of the first 3 s, since the cache's profiles start it at once.

| On the quiet machine, three restarts each | Listening, s | Caught up | Voting |
|---|---|---|---|
| `aaa3bdf2b` | 2.8 to 3.1 | 8.5 to 9.3 | 11.3 to 13.0 |
| `0f51c613d`, with only the quick compiler | 2.2 to 2.4 | 6.0 to 6.8 | 7.9 to 8.7 |

So even with no optimizing compiler at all, 7 s is missed. And the JVM has no supported way to hold that compiler back for a few seconds and then let it go. The claim, which takes 1 to 3 s after catching up, would have to overlap the import.

### The claim beside the import

A node put off its rest in arrears only until the 2T were served, and a resting node signs no heartbeat. So its claims went out 16 in each U, or once it had caught up.
It now puts the rest off until each key has beaten with its claim, still for at most 5T (`e6bcf0a86`). In a trace the claims went out 1.7 s after it listened, and were final among the blocks that it was importing anyway.

| Crowded cores, 150 keys | Restarts | From being caught up to voting, s | Voting after, s |
|---|---|---|---|
| `d0e2cd2ae`, at 2,000 a second | 5 | 1.1 to 2.0 | 7.3 to 8.7 |
| With the change | 2 | 0.9; 1.1 | 5.8; 7.7 |
| `0d38a7a2a`, at 2,400 a second | 3 | 1.1; 1.7; 1.9 | 8.2; 8.6; 10.1 |

These were not alternated, and the last row shows no gain. So it is half a second at most, and not proved. Signing logs are also made without streams now, since reading them was a third of the main thread's work. We did not time that alone.

| Other tries, alternated, three restarts each | Voting after, s |
|---|---|
| As it was | 8.7; 7.4; 7.9 |
| Without huge pages, whose zeroing was 4% of the start | 6.6; 7.4; 8.6 |
| Without replaying the cache's profiles | 9.2; 8.1; 9.1 |
| [Never putting profiling off](lanes-that-stay-cold.md). Kept, for its own reason | 7.0; 7.1; 8.3 |

A start at 2,000 a second took 12 s of CPU in its first 8. The optimizing compiler had 19%, the quick one 14%, executing ahead 13%, opening files 10% and the consensus thread 9%. Classes that missed the cache, and linking, were 2%, so a longer rehearsal has little to gain.
We did not try a compiler directive that excludes the optimizing compiler at first. As far as we know, the JVM never asks again about a method that it has excluded.

**What stands in the way** is still CPU. With a core for each node, as in `half-down`, the compilers took 4.4 of the first 10.7 s, and the consensus thread waited for a core four times as long as it ran.
Finality returned 3 s after the last missed payments were imported, so the protocol's waits are the lesser part. Machine code in the start cache would remove most of that, and JDK 25 cannot keep it.
