# A cheap return

**Problem.** [A restarted validator](a-quicker-start.md) took 8 to 10 s to vote, with both of its cores full. All figures here are from a crowded machine, on which the same work took up to twice as long from one minute to the next, unless they say otherwise.

## Where the time went

One restart with 150 keys on two cores, at 2,000 payments a second. async-profiler leaves the start cache on, which Flight Recorder does not, and it sees inside the JVM.

| In the first 12 s | s of CPU |
|---|---|
| The optimizing compiler; the quick one | 4.2; 3.7 |
| Opening files: signing logs 0.6, claims 0.2, saved rounds 0.14, public keys 0.12 | 2.3 |
| Executing ahead, of which payments' signatures 0.54 | 1.8 |
| The consensus thread, nearly half of it in loops over silent keys | 1.6 |
| Loading TLS and the verifier, and compiling the program | 1.0 |
| All | 17.9 |

## The cache undid our thresholds

We had [raised the JIT's thresholds](../node/starting-together.md) sixfold, and believed that nothing supported could hold the optimizing compiler back. But HotSpot does not consult them for a method that the cache has seen compiled.
Such a method moves up a tier whenever it *reports its count*: to the quick compiler after 128 calls, and to the optimizing one after 2,048. In the packages whose thresholds we had scaled down, those were 16 and 256.
So a start compiled 7,300 methods, 1,300 of them optimized. How often a method reports is a flag, and it is now about our thresholds: 512 and 65,536 calls, or 64 and 8,192.

Two more things showed:

- **Patterns are dear.** The JVM matches each `CompileThresholdScaling` pattern as text, at every report, and for every queued method whenever it takes one. That was 7% of a start. Reports are now rarer, and six of the patterns have gone.
- **A method that the rehearsal only inlined** stayed interpreted for a hundred times its threshold, reporting all the while. That is now twice.

Two nodes of 75 keys restarted together, on one core each, at 400 payments a second. Compare only within a row.

| One node | Caught up after, s | The other: 2^18, 2^9, twice, and two patterns |
|---|---|---|
| **The old flags** | **15.9, 17.8, 17.4** | **10.1, 10.0, 10.0** |
| Only the optimizing tier later | 10.4, 10.4 | 11.0, 8.6 |
| 2^16 for 2^18, without the "twice" | 9.9, 10.8 | 10.2, 10.0 |
| 2^17, and no package scaled | 9.2, 9.3 | 9.7, 9.0 |
| 2^10 for 2^9 | 10.0, 11.2 | 10.8, 8.2 |
| Less inlining in the quick compiler | 12.0, 10.4 | 13.1, 10.8 |
| No optimizing compiler at all, which is the floor | 7.6, 9.5 | 10.2, 9.3 |

So the gain is the optimizing tier's and the patterns', and the rest is within the noise. We took 2^16, as the nearest to the thresholds that a running node was tuned for.
The second row's first node had two patterns as well, so we have not parted those two gains but by the profile, in which the optimizing compiler fell from about 2.5 s to 1.1 of the first 8.

**A wrong guess.** Those two patterns scaled all of `kestrel.*` but the engine. A start then spent 0.8 s optimizing `SigningLog.joining`, which it never needs again. So the packages are named one by one.

On a machine of its own, with four networks of `excess/restart.toml` filling its cores and four restarts each, that wrong guess gave 7.8 to 9.7 s, and no optimizing compiler 6.2 to 9.0. The old flags' figures were lost with the runs that timed out.

## A running node gains too

On the full preset, [validators took up to 28% more CPU than 0.2.0](../../runs/beside-7cca5b06.md). Here three Kestrels of 12 keys shared two cores, beside three others with 564 keys, at 300 payments a second. It is one run, and each node had a start cache.

| Cores | From 30 to 102 s | To 132 s | To 198 s |
|---|---|---|---|
| 0.2.0 | 0.258 | 0.267 | 0.232 |
| Today's code, with the JIT's flags of 0.3.0 | 0.232 | 0.214 | 0.186 |
| **Today's code and flags** | **0.169** | **0.140** | **0.116** |

So the flags alone save 27 to 38% of a young node at that rate, which is more than the rise. But the rise itself did not show among six nodes, and threads were not recorded, so **it is not traced.**
The patterns are new since 0.2.0. The lanes' warming may also fall in that window: it comes after about 40,000 signatures in batches, and the rise is only 1.3 s of CPU.

That run failed the checker, by our mistake. Its chain had the program of 0.2.0, whose batches hold 16 calls, and the load had payouts of up to 128. So 115 payments were refused as malformed, and 2,014 never came to be next in line.
We did not measure the new flags at a node's peak rate.

## Less work

| Change | Before, ms | After |
|---|---|---|
| A key hashes once for all the claims of one process in a block, which share a base and a run. Every peer did 150 hashes a key for a return of 150 | 206 | 24 |
| Logs and terms are joined without streams | 570 | 186 |
| The saved rounds are decoded once, where they were three times | 144 | 30 |
| A public key is derived twice, where it was three times | 124 | 42 |

The first column is of 150 keys and the second of 75, so about half of each fall is ours. A silent key's commitment is also worked out only when it beats.

## Not done

- **Taking a justified block's signatures on trust.** It would save 3% of a start. But if a quorum's client accepted a bad signature, a node that was away would follow it, where P41 says that it stops.
- Mapping the cache without relocation, no huge pages, and no profiles in the cache: none moved the time to listening, which was 2.2 to 2.5 s in four starts each.
- The signing log and the mirror each hold up to 64 snapshots' worth of changes, and the mirror is read twice. That is still 6% of the time to listening.

**What stands in the way** of 4 s is cold code. With no optimizing compiler a node still needed 2.4 s of CPU to listen, and then 3 to 4.5 s to catch up. The quick compiler and the interpreter are a third of that, and JDK 25 cannot keep machine code in its cache.
