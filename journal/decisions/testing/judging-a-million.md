# Judging a million receipts

**The problem.** A run at 4,000 payments a second leaves about a million receipts in four minutes. The checker of `7cca5b06` took
longer than the run, so such runs were stopped with no verdict. The aim was 90 s on 32 cores, with every check kept.

All figures are of one record (`lab/scenarios/million-receipts.toml`, seed 1: 554 blocks, 1,020,214 receipts, 403 MB compressed).
They were taken on four cores of a shared machine, one run each, often beside other work on those cores. Read them as ratios.

| Step | Wall, s | Note |
|---|---|---|
| `7cca5b06` | 465 | Beside the next row for most of the time. The lab's merge before it took another 85 |
| No search of a body for each watch; no exception for each transaction; a trie with less copying | 291 | Beside the row above |
| Cheaper reading, events, amounts and lookups, **with signatures not verified** | 172 | The main thread alone: an experiment, to see its floor |
| The model on four threads, signatures verified | 292 | 520 s of CPU, on cores that others used too |
| The same, on all 32 cores while they were busy, at high priority | 82 | 15 minutes of CPU. One run |

## What the profile showed

- **One thing grew faster than the record.** Each watch searched its block's whole body for its hash: a thousand comparisons a receipt.
- Three more would have in other records, and were found by reading: each pass read every vote, each nonce that was held back read every receipt, and each lost payment with an era tried its signature on every block of its phase. They are mended, and were not timed.
- Each transaction was first decoded as a report, which threw an exception with a stack trace.
- The rest was flat. With those gone, the main thread still needed 170 µs a receipt: 93 in the model (29 for roots, 19 for the audit, 42 for the calls), 32 in the checks, 15 in reading and 19 in the collector.
- Signatures cost 100 to 175 µs each in OpenSSL. They were on six threads already, but the main thread raced those, and did much of the work again.

## What failed

**Tuning one thread.** We guessed that it could reach 60 µs a receipt. It reached 170. Most of what is left is waiting for memory: the trie is a million small objects, and
encoding a branch visits sixteen of them. `startsWith` looked like the cost of a lookup, and replacing it gained little.

**Better signature threads.** A version gave threads whole bodies, eras included, and had the main thread wait for them. It left the model's 93 s on one thread, so it could not meet the aim on any machine. It was never committed.

## What we chose

The model is sequential only in its calls. Signatures, events, the audit and the root are each block's own, given its parent's state.
So each thread **skims** to the start of a stretch, with none of those and with accounts in a plain map, and then judges its stretch in full.
Skimming cost a twentieth of judging. Later stretches are shorter by that much.

Nobody has to trust the skim. Every block is judged in full by one thread, and the first block of a stretch must give its header's root from the skimmed state.
The same skim now finds the states that a lost payment is judged on, where a failing run used to run the whole model twice.

Meanwhile the main thread makes the two longest checks, which need no verdicts. It is the next limit: reading, decoding and the checks are about 60 µs a receipt.

| Not built | Why |
|---|---|
| libsodium for signatures, about twice as quick | A client may use it, and the checker should not share a bug with one. With many cores, signatures are not the limit |
| A thread that only computes roots | It takes 29 s off 170, and needs every write sent to it |
| The checks shared between two threads | The model's thread would still take over 100 s |

The price is memory, since each thread holds a state: 8 GB in all with four. There are at most 24.

## The same verdicts

The old and the new checker wrote the same report, byte for byte, for the million, for a rolling upgrade, and for two real records that
were doctored in events, justifications, reads, receipts and watches (1,182 and 75 violations). The last three were forced onto three threads.
All the planted lies of `doctored.test.ts` are still caught. The 21 that concern the model or justifications gave the same report on threads, and three of those stay as a test.

## The lab's part

The judge compressed the whole record again while merging, on one thread, to mend a file that a power cut had left unfinished. The checker reads such a file as it is, so the judge now copies it.

A second run in the same folder used to overwrite the first one's record. If that had not passed, it is now moved to `failed-N`.
