# One record for each sender and nonce

**The problem.** About thirty bugs had one cause. A node tracked bytes and judged them at the head, but a payment is a sender and a nonce, and only finality decides it.
Each guess at the head had needed a flag: `isDead`, `mayBeFinal`, `isRevived`, `isReplaced`, a contested slot, and a count of refusals. These were still open at `25bae47e`, each seen on real nodes unless it says otherwise.

| Bug | What happened | What cures it |
|---|---|---|
| [`invalid-after-replacing-pays-twice`](../../bugs/fixed/invalid-after-replacing-pays-twice.md) | A payment ran, and both of its watches reported failure | A watch ends only when its record closes. `usurped` names the winner, a slot after it |
| [`untipped-rival-replaces`](../../bugs/fixed/untipped-rival-replaces.md) | With polkadot.js's defaults, a transfer replaced an accepted put | Only a tip replaces |
| `spread-nonces-trickle` | Nonces that were spread over restarted nodes drained at a few a block | What is kept is offered behind a gap too |
| `equal-withdrawals` | Equal payments with one nonce each succeeded, and one was paid | Error 1013 on the connection that has sent them |
| `watched-block-null` (by reading) | After a fork of over 16 blocks, a block that a watch had named was null | 32 MiB of such blocks are kept, and then the answer is 4002 |
| `journal-in-one-array` (by arithmetic) | With `pool.mib` from about 160, a full journal passed the largest array | It is read and written in pieces |

**The design** is [spec R5](../../../spec/interfaces/rpc.md). A record holds every rival that the node has taken, offers the one with the highest tip, and closes only on what F says.
Since F says the same again after a restart, the journal no longer records that anything was let go. `tessera_nonceFate` reads a second index of finalized blocks, by sender and nonce.

## Options

None of those that lost was built. Each lost on a counterexample.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where does the tip come from? | A new entry, `Tessera_identify` | A field in `validate`'s answer. Released nodes demand its exact length, so after an upgrade they would refuse every transaction |
| And on a chain whose program lacks that entry? | The node reads the name from Polkadot's usual layout | Never replacing there. A payment that a flood had outranked could not be hurried, and records with no sender would have come back for old imports |
| How does a node know that an era's block has lost? | `validate` refuses it at an F as high as the head was when it came | Saving the hash of the era's block. That needs the birth from the program, and a new field in exports, and misses upgrades |
| What does a record hold? | All its rivals | Only the best. If that expires and an earlier one never does, the nonce is either held for ever by nothing, or given out while a payment can still use it |
| How much more tip? | A sixteenth, and at least 10,000,000 | An eighth of the price. The price needs state. And from the ninth step on, an eighth of the old tip can be more than the one step that the guide had promised would do. The floor is above the random tips of `kestrel`'s commands, and below any step |
| Who names the winner? | The index, asked only if someone still watches | The pool, naming each transaction of each block. That would put 2,000 calls before the `finalized` notices, and do the index's work twice |
| Is an HTTP connection one for 1013? | No, each request stands alone | A proxy shares its connections. A wallet that had lost an answer would be told 1013, take its payment for a second one, and sign again |

The price of the last choice is that two equal payments in separate HTTP requests both succeed, with one hash. The price of keeping all rivals is that a payment which was replaced runs after all if its replacement expires.

## What went wrong on the way

- We believed that polkadot-api sends again every 5 s, and wrote a test that waited for that. It does so only after an error, so the payment expired. The test now gives it 1013, and it still reports the payment as finalized.
- That test also showed that polkadot-api signs nothing unless the metadata names ECDSA, which we had just removed.
- A toy program that called a transaction valid after its last block kept its record open for ever, since each offer cleared the doubt. The pool now refuses what has expired, whatever the program says.
- The lab's duplicates went over the wallet's own connection, and its bots signed again with no tip. Both had relied on the old rules.

## Cost

Four Kestrel validators carried 1,000 tx/s in slots of 1 s, on a 32-core AMD EPYC VM. Each build ran this scenario three times, in turn, with `bin/lab run cost.toml --seed 1 --report report.json`.

```toml
run = { duration = "35 slots", warmup = "20 slots", settle = "1 slots", drain = "5 slots" }
chain = { slot_millis = 1000 }
state = { users = 20000 }
groups.validator = { count = 4, client = "kestrel", environment = { KESTREL_OPTS = "-XX:ActiveProcessorCount=4" } }
streams.everyday = { rate = 1000 }
```

| | Cores for each node | p50 to `finalized`, s | p99, s |
|---|---|---|---|
| `25bae47e` | 1.60, 1.49, 1.53 | 18, 0.71, 0.68 | failed, 1.20, 1.16 |
| `6ecc0f73` | 1.54, 1.60, 1.65 | 0.76, 0.69, 0.68 | 1.28, 1.18, 1.16 |

In the first run of `25bae47e` the VM's cores waited 730 s for their host, against 38 to 240 s in the others, and 4,412 transactions were not final at its end. So it says nothing of either build.
The other runs show no change in latency, and 2 to 11% more CPU, which is about as large as the noise. The newer build also has the list of keepers and the signing claims, and the records' own part was not measured apart.
By reading, it is one more call of the program for each admission, and one more call and one more write for each finalized transaction.

A record whose leader is pooled or in a block costs nothing at a head: only those that wait, or are in doubt, are visited. The pool itself still scans all that it holds at each head, for expiry and for what to check again.

**Tests.** `KeptTest`, `WatchTest`, `SendingAgainTest` and `JournalFileTest`; `checks/clients/rivals.test.ts`, with both clients and with a program that lacks the entry; and the case `spread-nonces-trickle`.

## Trying to lose a payment

A tester who wrote none of this spent half an hour on it, with real nodes of both clients on six shared cores. The scripts are not in the repository.

**Mixed faults.** Seven runs had four validators, two full nodes and slots of 1.5 s. Three began on the program of `25bae47e`, with two validators of that commit.
Wallets sent rivals through one node and several, with eras of 4 and 8 blocks, behind gaps, and from accounts that ran dry or were reaped. Meanwhile nodes were killed, frozen, cut off, put on forks, given old or empty data folders, and all restarted. Five runs upgraded the program.
Each answer was then compared with the finalized blocks.

| | Five runs at `d52f08b5` | One at `17b0acae`, one at `c984897b` |
|---|---|---|
| Accepted submissions | 8,134 | 2,255 |
| Their watches: `finalized`, `usurped`, `invalid`, connection lost | 6,672, 956, 252, 254 | 1,847, 259, 77, 72 |
| Accepted with no era, and the nonce never used | 0 | 0 |
| Fates, of which wrong | 16,450, 0 | 4,229, 0 |
| Next nonces, of which already accepted | 5,181, 0 | 1,429, 0 |
| The recipe's payments: once, twice, hung | 1,720, 0, 4 | 566, 0, 0 |

The last two of the five runs had a deadline on signing, which the recipe then lacked.
Three watches ended with `invalid` after the majority had finalized a rival. Each node had just been cut off, and seems to have judged at an older F, as R2.1 allows. So `invalid` says that the nonce is unused only at that node's F.
The ledger itself at first flagged seven refused payments as having run. It had not compared hashes, and a sweep that is signed again is the same bytes.

**Staged cases that held.** Tips at each boundary, up to 2^57. Seven other spellings of a signed payment, all refused. Gaps and watches that lasted about 300 blocks. Data folders of `25bae47e`, and a change of client each way.
5,600 payments that waited for funds outlived three rounds of lost disks, with named keepers and chosen ones. With slots of 4 s, as many ran in blocks of 2,000, 2,000 and 1,600. With slots of 1 s on crowded cores they took 12 to 14 blocks, which was not traced.

**What broke.** Only the recipe's hang stood out in the mixed runs. [The other faults](../../bugs/fixed/first-faults-of-the-records.md) each came from reading the spec or Kestrel's pool, and staging one order of events. Each script passed after its mend.
One find remains: polkadot-api reported a losing rival before its winner in 30 of 40 pairs. In the six that were timed, both came in the same millisecond.

Not tried: power cuts, wrong clocks, nodes that joined or pruned, and fates as old as 4,800 blocks.

## An attempt to make the pool shorter

The records were meant to leave `txpool` below the 2,977 lines of 25bae47e, and it had 3,207. One reading of all of it found no dead code and no reader of an old format.
It found 33 lines of state held twice and checks written twice, which are gone. The aim is missed.
What else could go buys speed or fairness: `ProgramAnswers`, `Latecomers`, loading blocks ahead, and sorting for eviction only on demand (22508cbb).
