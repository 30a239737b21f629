# What Ordo's intake costs

This page describes Ordo's source. Kestrel's developers should not read it.

## The problem

At 4,000 payments a second, what Ordo spends on each gossiped payment competes with importing and authoring. And an Ordo that serves wallets fails under floods that a Kestrel carries.

**Every figure here is from a machine with a load of 40 to 100 on 32 cores,** of which we had four. Only builds that ran at once on one core can be compared closely.

We sampled every thread with `perf`, under `bin/lab bench member --client ordo`. At 4,000 a second the lab itself fell behind, so this is at 2,500, after the changes to gossip below.

| Thread | ms in a second | Of that |
|---|---|---|
| The node's | 394 | Votes about 100, payments 60, messages between threads 40, the ticks of sync 20 |
| Validating | 269 | Signatures about 180, which is 70 µs each |
| Executing | 222 | |
| The wire | 179 | 80 µs for each of 2,240 messages. A quarter is the kernel |
| Votes' signatures | 128 | 30 µs each for the arithmetic |
| V8's helpers, and one more that we did not identify | 159 | |

So the pool and its gossip are a twentieth of the process. No change to them can lift the ceiling by more.
In `excess/mixed.toml` the largest item of the node's thread was not intake either, but the rules' loops over its 150 keys: a quarter.

## Gossip and the pool

A harness gave the real pool, gossip and codecs 200 payments at a time from one parent among 34 peers, with a made-up program. All builds ran at once on one core, once. Each row includes those above it.

| Change | µs a payment: 3 peers want offers | 8 do, and 6,000 wait |
|---|---|---|
| None | 26.7 | 33.7 |
| **One list of offers,** with a place in it for each peer. Each offer had gone into 34 queues, and a table | 22.0 | 28.9 |
| Short ids are flat strings, since V8 hashes and compares a slice outside compiled code | 21.1 | 27.1 |
| Fewer look-ups on the way into the pool | 19.9 | 26.1 |
| A ready one is validated again after about 2U, and not after two heads | 19.6 | 26.5 |

The last gains nothing on this thread. It spares the validating one: with 6,000 waiting, 144,000 payments took 144,000 validations, and had taken 167,040.
We put the floor at 5 µs: one hash, one copy, and a dozen look-ups.

**Half of a starved node's validating was done twice.** We found that by counting calls, and no profile showed it. When the head moved, every batch in flight was validated again, with the payments that the block had just taken.
Now an answer from the last head is kept if the move would have left that payment alone in the pool.

| Two Ordos in `excess/mixed.toml`, one run each | Validated on the thread, a second | Pooled, with about 60 copies in the first row |
|---|---|---|
| Before | 699; 865 | 433; 442 |
| After | 355; 268 | 347; 214 |

Those runs shared their cores with another network, and finalized 625 and 478 a second. So they show the ratio, and **no gain in throughput.**

## Clients

One WebSocket kept 200 submissions open at a node with no peers. The builds' own threads shared one core, once. Taking was measured on the second 3,000 payments, so V8 was still compiling.

| Change | µs to take one | To refuse one |
|---|---|---|
| None | 426 | 54.5 |
| A turn's answers share a system call | 433 | 53.7 |
| **No spreads or rests on the way in,** no `Error` for a refusal by the program, and fewer passes over the digits | 332 | 50.0 |

We had expected a tenth from the first, and it is within the noise. Sending a keeper the pool's bytes, and not the journal's, was not timed: reading them back had been 3% of the thread's work.
Of a refusal, over a third is the program's two calls, which R5.1's exemptions need. [The bug's page](../../bugs/open/refusals-fill-ordo.md) has the runs on a network.

At a few hundred a second each step costs five to ten times what it does here, since each waking begins with cold caches. So a profile of a calm node overstates what a busy one pays.

## Memory in a long overload

One Ordo validator, and one that served wallets, were offered more than they carried.

| Resident MB | After 4 min | 10 | 16 | 26 |
|---|---|---|---|---|
| `d0e2cd2ae`, full preset, 521,854 finalized and 318,417 refused: the validator | 788 | 896 | 917 | 949 |
| The wallets' node | 959 | 1,071 | 1,109 | 1,128 |
| With these changes, fast preset, 1,168,531 and 581,891, collected each minute: the validator | 715 | 761 | | |
| The wallets' node | 811 | 868 | | |

The checker passed the first run, and was not run on the second.
**The leak of pages is gone.** In the second run the executing thread's buffers stayed between 19 and 35 MB, and the node's own heap between 30 and 48.

**But the process is not level.** It gains 65 to 190 bytes for each payment, or 3 to 10 MB a minute, and on the validator V8's heaps and buffers account for little of that.
We suspect the indexes of LevelDB's open tables, which have an entry for each kilobyte, and end at 1,000 tables. That is a guess: we did not measure it.

## Not built

| Idea | Why not |
|---|---|
| Checking payments' signatures in batches | By counting field operations, our WebAssembly would take about 43 µs, against libsodium's 50 |
| Gathering the wire's messages for 3 ms | It adds to every hop, and a node that is short of CPU gathers them anyway |
| Not checking votes past a quorum | They say who is heard (B8). About 2% of the process |
| A copy that waits for the same payment's validation by gossip | 25 a second were validated twice, on a keeper alone |
| Larger batches when behind | A starved node finished 11 batches a second, so the round trip bounds it. But an origin could then take four times as much before it is charged |
