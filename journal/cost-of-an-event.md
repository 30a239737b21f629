# At 300 tx/s a node pays for events, not for transactions

**Problem.** A Kestrel validator took 0.22 to 0.29 cores, where signatures and execution need about 0.06.

**Profile.** 28 mixed processes on 16 cores. These are sampled ms a second, which come to about two thirds of what the kernel counts.

| Node, in its second minute | JIT | `consensus` | `network` | `admit` | `journal` | All |
|---|---|---|---|---|---|---|
| Two validators, before | 28, 31 | 41, 44 | 29, 36 | 22, 21 | | 146, 156 |
| After | 23, 19 | 32, 33 | 22, 20 | 22, 19 | | 125, 115 |
| Two wallets' nodes, before | 82, 62 | 52, 66 | 55, 68 | 10, 36 | 53, 67 | 395, 434 |
| After | 23, 23 | 38, 41 | 30, 33 | 9, 16 | 41, 45 | 284, 299 |

The profile is flat: no part of the engine has over an eighth of its thread. Each message wakes two or three threads, whose code is not yet optimized. In the first minute the JIT takes over 120.

## Fewer events

"After" has all of these, and keepers that no longer push their copies whole. We did not measure them one by one.

- Offers gather for 4T/5, not 2T/5. In a slot's last T they go ten times, not thirty, and a wallet's own payments twenty times.
- A wallet's node asks for copies at most 25 times a second, after a burst of as many. Pacing by the number of open payments let one address's backlog delay another's payment, which a test caught.
- An idle loop ticks every 200 ms, not 50.
- Votes, heartbeats, proofs and justifications are checked through `SignatureBatch`.
- The rehearsal has 400 tx/s and 120 keys, so that the start cache knows which methods are hot.
- The JDK's ciphers are optimized early, since only then do they use the AES instructions.

A few more payments may just miss a block. The median was about 25 a slot in one run, against about 10 in the first baseline.

## The JVM's flags, all rejected

Two validators each, in one network. Cores, as the mean of the two:

| | 0 to 45 s | 45 to 100 s | 100 to 150 s |
|---|---|---|---|
| As shipped | 0.40 | 0.23 | 0.22 |
| The serial collector | 0.36 | 0.21 | 0.22 |
| Less inlining | 0.31 | 0.22 | 0.21 |
| Without the cache's profiles | 0.42 | 0.24 | 0.23 |
| The JDK's own thresholds for the quick compiler | 0.37 | 0.22 | 0.23 |
| Only the quick compiler for the engine, Netty and RPC | 0.33 | 0.22 | 0.18 |
| Only the quick compiler (one node) | 0.30 | 0.26 | 0.25 |

Two of these save a fifth of the first minute. But both give up peak speed, which a node needs for months and at 4,000 tx/s, and we did not measure how much.

## The start

A validator with 60 keys that had been down for a minute voted 17 s after its start, before the signing rules were shortened. It listened at 2.5 s, imported its first block at 7.3 s and had caught up at 10.9 s. The rest was the wait for its claim to be final.
In a trace of a shorter restart nothing was idle: the first events took up to 185 ms each, in the interpreter. About 800 classes miss the start cache because their jars, Bouncy Castle's and Corretto's, are signed. We have not tried stripping the signatures.
