# One record for each transaction

**The problem.** At 9325c9d4, `bin/lab bench rate --cores 16` finalized 12,200 and 12,100 a second on a quiet machine, with 4 of the 16 cores busy. Three cores of a crowded one gave the same.
We had expected the builder to be the limit, at about 26,000. It worked for a quarter of the time. A profile of waits showed the RPC threads **blocked on the pool's lock for 115 µs a payment**.
A payment took that lock four or five times, and did 33 µs of work under it in its life. So it was always held, and each handover was a wake-up.

## Where the time went

By async-profiler, in µs a payment, for one node on three crowded cores that carried all it could: 11,400 a second before, and 21,400 after. The second column also has the gains of the builder and of RPC from the same day.
Larger groups make every stage cheaper, so the stages that nobody changed show how much of a gain is that: about a third. Floors are modelled, from a miss of 15 ns when overlapped and a field product of 1.6 ns.

| Stage | 9325c9d4 | Now | Floor |
|---|---|---|---|
| Signature | 17 | 12 | 3 |
| `validate` and `identify`, the index's call apart | 14 | 7 | 0 |
| Trials, with their lookups | 29 | 14 | 3 |
| **Under the pool's lock** | **32** | **9** | 1 |
| RPC, sockets and notices | 39 | 15 | 2 |
| The builder's thread, but for the pool | 17 | 10 | 1.5 |
| Trie, rows, bodies and indexes | 21 | 14 | 3.3 |
| Journal and copies | 11 | 4 | 3 |
| The engine | 11 | 5 | 1.6 |
| Collector and compiler | 18 | 13 | 0 |
| All, with what is in no row | 221 | 105 | 18 |

Allocation, from a later pair of such runs at 9325c9d4 and 280d1b16, in kB for a payment of 160 bytes:

| Signature | `validate`, `identify` | Trials | Pool and records | RPC | Builder | Trie and store | Journal | Engine | All |
|---|---|---|---|---|---|---|---|---|---|
| 1.6 | 6.3 | 10.1 | 4.1 | 11.5 | 4.1 | 8.2 | 4.0 | 1.5 | 52 |
| 1.3 | 4.9 | 7.3 | 3.4 | 8.4 | 3.6 | 7.2 | 3.2 | 1.3 | 41 |

That pair carried only 7,700 and 10,800 a second, with slots of 400 ms, on a machine that was by then far more crowded.

## The changes, and what each gained

Each gain is of its own stage, in those two profiles. They landed together, so we have no rate for each.

| Change | Stage | Before | After |
|---|---|---|---|
| Senders' fronts are sorted only when an author asks (`Lineup`). Four trees were updated at each arrival and each inclusion | Keeping the orders | 6.7 | Under 0.5 |
| One table by hash (`KnownTransaction`), where the pool, the recent blocks and the records had one each; and links in place of searches | Taking a payment, without those orders | 9.8 | 3.2 |
| The same | A block, and its finality, without orders or notices | 6.9 | 3.8 |
| One `Selection` for all the passes over a block. Each pass had walked all that the block held | Choosing | 6.2 | 1.1 |
| Watchers hear of blocks outside the lock (`Notices`) | Notices under the lock | About 1.4 | 0 |
| A group takes the lock four times, where each of its 64 did | Waiting for the lock | 115 | Not profiled again |
| Checks after a head go in groups, and record no trial | `check` | 1.6 | 0.6 |
| A busy journal rests for 25 ms. Alone, in a prototype, that took its thread from 18 to 10 at 4,000 a second | The journal's thread | 7.4 | 3.0 |

**No step for a head reads the whole pool any more.** These did:

| Step | Now |
|---|---|
| Expiry, once any era had ended | An order by last block |
| Dropping what is too old, and ageing gaps | The oldest first, and only the gaps that are not yet stuck |
| Gossip's sweep, for each peer that is owed offers | It goes on from the peer's `Bookmark`, and looks at four blocks' worth at most |
| Taking stock, for the least priority wanted | Two counters, and the top three blocks' worth |
| Looking for what to offer again | Only what has been pooled for 2U is sorted (`Leftovers`) |

So the engine's passes no longer rest for up to a second behind a full pool. A reorg still reads all that is kept, once, to find what it puts in doubt, and a peer's going clears a bit in each of the engine's entries.

## Options that lost

None of these was built.

| Option | Why not |
|---|---|
| A lock for each group of senders | At 9 µs the one lock seemed to allow over 100,000 a second, and the builder's thread, at 11, comes first. Eviction, the rooms and the wait limit each compare all senders, so they would need a second lock or a weaker promise |
| The engine shares the pool's record | It is replayed from its events, and in the simulator many engines hold one transaction. So it has one table of its own, where it had two. Copies keep their entry, which only a node's own transactions have |
| A queue of offers for each peer | 34 peers times a full pool, and work for each peer at each arrival |
| Cutting the old sweep into slices | No long pause, but a payment's wait would grow with the pool |
| Telling a new watcher its first status outside the lock too | `tessera_submitAndWait` takes silence for a refusal, and would have searched the index whenever a block was being told |
| One class for `Recall` and `KeeperInquiries` | They already share the reading of pages and the one `restore`. What is left differs in every branch: one never gives up, and the other must |

**The pool is not shorter.** `txpool` had 4,163 lines. It now has about 2,700, and knows nothing of clients, but `accepted` has 2,300. `TransactionPool` went from 662 lines to 470, and the cycle between it and the records is gone.

Peers' transactions are also gathered until they could be offered, and the threads for copies and for the pool's news wake less often. Neither was measured alone.

## The lock, measured again

One run of `bin/lab bench rate --cores 3 --most-rate 16000 --connections 8`, at `c80c41533`, finalized 11,700 a second on crowded cores, with async-profiler on both processor time and waits.

| µs a payment | |
|---|---|
| The whole node | 217 |
| Under the pool's lock | 21 |
| Of that: taking a payment; a block; its finality; choosing | 8.9; 3.9; 3.6; 3.1 |
| The builder works | 17.7 |
| The builder waits for the lock | 15.5 |
| RPC's threads wait for it | 102 |

The lock was held for a quarter of the time. The waits are overstated, since a holder often lost its core.
But a tenth of the work is under the lock, here as in the profile above, and sixteen cores spent 164 to 190 µs on a payment. So we put it at 16 to 18 µs there: **held for about 70% of the time at 40,000 a second, and a ceiling of 55,000 to 60,000.** That is inferred, and no run on sixteen cores had a profiler.

So our "over 100,000" above was wrong for that machine. The lock does not stand in the way of 35,000, and it does of 70,000. It was not split, for want of time and of sixteen cores to judge it on.
A cheaper first step is to close finalized records outside it: that and a block's arrival each hold it for a whole block at once, just when the builder wants it.

## Checks

- `floods/signing-again.toml` passed with seed 7. Ordinary payments had a p99 of 7.1 s, and applications' puts 39 s. The other floods were not run.
- Sixteen staged cases of keepers, lost disks and rivals held on real nodes, five of them with Ordo as the node.
- In an overload of 600 validators, the 68,442 payments that were accepted at once had a p99 of 4.0 s, and the slowest took 6.6. Transfers had 3.4 and other calls 4.2, so no pool starved any kind. The long waits of that run were of wallets that had been refused.

## What stands in the way

**The rate.** Sixteen cores now carry [about 40,000 a second](../../../docs/results/rate.md). The builder is the limit after all, and [the lock](#the-lock-measured-again) comes close behind. The builder also waits for that lock while a block is enacted and finalized, which we put at 75 ms of a slot.

**A node's CPU at 4,000 a second** misses both musts. One run of `lab/scenarios/fast/cost.toml`, at e5b0bea8 with slots of 500 ms, shared four crowded cores with the lab and had a profiler on:

| µs a payment | By the kernel | By the profile | Of that, the JIT | The pool and records | Must |
|---|---|---|---|---|---|
| A validator, which also kept the copies of over half | 163 | 150 | 9 | 9 | 105 |
| The wallet node, before RPC took payments in groups | 223 | 208 | 13 | 15 | 170 |

The profile is flat. Of the validator's, the consensus thread takes 20, trials 18, signatures 14, sockets 12, `validate` 9, importing 8 and checking votes 7. A pool that cost nothing would leave it at 141.
We tried to repeat this in turn with older builds, once the machine was more crowded. **No build then reached 4,000 on those cores from a cold start.** 7cca5b06 finalized 1,240 a second and 280d1b16 810, with threads waiting for a core over four times as long as they ran. We ended three more runs early, one of 9325c9d4, as their backlogs grew. Why the newer build did worse in that one pair was not traced.

The program is still called four times for a payment that waits for no second head, and once more by the index. Two would need `admit` to answer the pool too, which changes X7 and the program, or [a lazy pool](lazy-pool.md).
