# Past runs of the floods

This was the page of results, and "now" speaks of its own time. [The newest runs](../../docs/results/floods.md) have taken its place.

Behind a flood of puts, ordinary payments are final in under 10 s, and pay what they were quoted. Behind a flood of transfers, puts are final in 8 to 12 s. Every "must" below is met, and three aims are missed.
A flood of transfers, or one that outbids them, still keeps many payments waiting for minutes. [The journal](../decisions/execution/fees-in-a-flood.md) compares the designs.

| At the full preset, mixed clients | `c016f4d` | Now | Must | Aim | |
|---|---|---|---|---|---|
| Most that a payment pays, over its quote | 1,024 times | 1.003 | 2 | 1.25 | Met |
| p99 of ordinary payments, in a flood of puts | A fifth unfinished | 7.6 to 9.6 s | 30 s | 9 s | **Aim missed** by 0.6 s, in one flood of four |
| The same, for a payment that outbids them | 13.6 s | 7.6 to 8.6 s | 13 s | 8 s | **Aim missed** by up to 0.6 s, in two |
| Slots until the price is back at its base | Not seen | 0 to 7 | 30 | 10 | Met |
| Peak price after ten lost slots at 90% load | 1,024 times | 1.75 | 2 | 1 | **Aim missed** |
| Puts of a 40-byte key and a 100-byte value in a block | About 900 of a mix | 2,000 | 2,000 | | Met |

## How it was measured

```sh
bin/lab run lab/scenarios/floods/untipped.toml --seed 7 --report report.json
```

Each run has three Kestrel and three Ordo validators, a full node of each, and a million accounts, over loopback. **Each row is one run.**
For 318 s, 6,000 bots offer puts through both full nodes, from an address of their own. A block holds 333 a second. Beside them, stock wallets send 55 payments a second, a few senders far busier than the rest, and go on for two minutes after the flood.
Two payments a second tip four times their quote, and two puts a second stand for applications. A wallet signs as soon as it has its quote, and never again. The history checker found no violation in any run.

## The floods

At `15fbe163`, with seed 7. A budget is the highest price at which bots sign, as a multiple of the base. Waits are the p99 in seconds, or the share that was unfinished at the end.

| Flood | Budget | Peak price | Slots to base | Offered a second | Finalized | Its senders paid | Ordinary | Outbidding | Applications |
|---|---|---|---|---|---|---|---|---|---|
| `untipped` puts | 1.5 | 1.75 | 0 | 1,156 | 129,719 | 55 TSR | 7.7 | 7.8 | 17 |
| `tipping` one unit | 1.5 | 1.75 | 0 | 1,157 | 121,358 | 51 TSR | 7.6 | 7.6 | 13 |
| `signing-again` | 8 | 12 | 7 | 1,064 | 96,777 | 170 TSR | 9.6 | 8.2 | **267** |
| `many-addresses`: `tipping`, from 256 subnets | 1.5 | 1.75 | 0 | 1,151 | 121,921 | 52 TSR | 8.3 | 8.6 | 13 |
| `tipping-transfers`, one unit | 1.5 | 1.75 | 0 | 482 | 97,732 | 19 TSR | **10%** | 7.6 | 7.7 |
| The same, at `597c3f93` | 1.5 | 1.75 | 0 | 482 | 97,961 | 19 TSR | **11%** | 8.8 | 8.9 |
| `transfers`, signed again | 8 | 12 | 6 | 1,040 | 103,929 | 86 TSR | **342** | 8.8 | 12 |

The floods of puts each had a VM of 8 cores, which was 49 to 59% busy during the flood, and 79% in its worst ten seconds. `transfers` had 6 cores, at 68% and 91%, so it had little room.
`tipping-transfers` ran first at `788198e6`, and both times on ten cores of a machine that was full of work of a lower priority. Its nodes used 2.6 and 2.1.
Only its second run has [two later cures](../decisions/execution/fees-in-a-flood.md#a-put-in-a-flood-of-transfers): a block has 31 last places, where it had 125, and a loop can no longer rank as a transfer.
The slowest ordinary payment behind puts took 19 s. Nobody paid over its quote but the outbidders, by 0.3%, for the bytes of their tips.

**Who loses.**

- *A flood that does not sign again* loses most. Its own backlog stops counting as demand after six steps, so it cannot push the price past 1.75, which is why its budget is small. It then has, at the base price, whatever room payments leave. Two thirds of the puts that it offered were refused or still waiting at the end. Its tip of one unit buys nothing.
- *One that signs again* raises the price to its budget, and pays three times as much for less. Wallets pay that price too, knowing it when they sign: 19 TSR in all, against 4.6.
- *Whoever sends the flood's own kind of call* competes with it on equal terms. If the flood signs again, what misses its first blocks falls behind until the flood ends, though half of the applications' puts took under 10 s.

## Short of bytes or of fuel

At `0de205f5`, with seed 2025, each on seven cores of a machine that also ran two attacks and part of the tests. The columns are as above.

| Flood | Budget | Peak price | Slots to base | Finalized | Its senders paid | Ordinary | Outbidding | Applications |
|---|---|---|---|---|---|---|---|---|
| `short-of-bytes`: 505 large puts fill a block | 8 | 13 | 8 | 30,538 | 116 TSR | 6.9 | 6.9 | **163** |
| `short-of-fuel`: 1,020 loops do | 8 | 13 | 8 | 54,276 | 126 TSR | 8.5 | 8.5 | **265** |

Their bots tip one unit, which no longer buys anything. They have not been run with a tip of a whole step.

## Ten lost slots

`lost-slots`, with seed 7, at 300 payments a second. Before X11 gave [every second place to the oldest](../decisions/execution/fees-in-a-flood.md#why-payments-expire-after-an-outage), three runs of four with this seed left 58 to 1,507 payments unfinalized.

| Commit, and machine | Payments | Never finalized | p99 | Longest wait | Peak price |
|---|---|---|---|---|---|
| `14578e69`, the ten cores above | 214,310 | 0 | 81 s | 93 s | 1.75 |
| `15fbe163`, a VM of 6 cores, 47% busy | 214,573 | 0 | 72 s | 85 s | 1.75 |
| The same | 214,743 | 0 | 69 s | 76 s | 1.75 |

The price was above its base for six blocks, some eight minutes after the outage, and nobody paid over its quote. [The cause is known](known-faults.md#fees-and-floods).

## Earlier runs

These floods have not been run since X11's order changed. They are from `e6592851`, with seed 7, each on a VM of 8 cores.

| Flood | Budget | Peak price | Slots to base | Finalized | Its senders paid | Ordinary | Outbidding | Applications |
|---|---|---|---|---|---|---|---|---|
| `far-apart`: with the full nodes 140 ms away | 1.5 | 1.75 | 0 | 124,426 | 52 TSR | 8.4 | 8.6 | 19 |
| `short-of-bytes`: 505 large puts fill a block | 8 | 13 | 7 | 30,164 | 113 TSR | 6.8 | 6.7 | 170 |
| `short-of-fuel`: 1,020 loops do | 8 | 13 | 8 | 55,821 | 127 TSR | 7.5 | 7.6 | 309 |
| `cheap-calls`: empty calls | 1.5 | 1.75 | 0 | 96,188 | 13 TSR | 7.4 | 7.6 | 7.4 |
| `any-price`, tipping twice its quote | 1,024 | 56 | 9 | 127,002 | 1,506 TSR | **34%** | 7.7 | 14% |
| `backdated` transfers, born 14 blocks back | 1.5 | 1.75 | 0 | 78,271 | 15 TSR | **13%** | 7.8 | 78% |

Under `any-price`, untipped payments wait until it ends, or expire and pay nothing. A flood of transfers that tipped 15% left 49% of payments unfinished, at `0ce084f5`.

**What failed on the way.** In the first runs outbidders took 16 s, and from 256 addresses 37 s. Empty calls shut out half of all payments, and transfers that tipped one unit nearly half, with every put.
[The journal](../decisions/execution/fees-in-a-flood.md#what-the-model-missed) has the causes, and this page at `eb5758e0` has those runs.

**Stock libraries.** In `checks/clients/quotes.test.ts`, unmodified polkadot.js, polkadot-api and dedot each paid some 84 times, with and without expiry, while the price rose to 8 and fell. None paid over its quote.

**Not measured:** nodes on separate machines, more than eight of them, two kinds of flood at once, and the 40 GB state, whose deeper paths bring ordinary puts nearer to a toll.

## Attacks

Full forms at `15fbe163`, on the ten cores above. `empty-blocks`, `pool-squat`, `small-spam`, `made-up-offers`, `table-squat`, `journal-flood`, `query-flood`, `slow-answers` and `deep-trie` were withstood, and honest payments had a p99 of 6.2 to 7.7 s.
**`ghost-tips` was breached** there: 3 of Kestrel's 144 votes were late, and the p99 was 8.8 s. Alone on a VM of 8 cores it was withstood in each of three runs, with 7.0 to 8.6 s. We suspect the busy machine, but have not shown it.

All ten and `costly-blocks` were run again at `0de205f5`, with seed 2025, on seven cores each. Four networks and part of the tests shared that machine and its disk. Eight were withstood, with a p99 of at most 7.3 s.
**Three were breached,** and each was then run once more with the same seed. By then Ordo had one more mend (`0320f12c`), so the two runs differ in that too.

| Attack | On the shared machine | With 11 to 24 cores, on a far quieter one |
|---|---|---|
| `ghost-tips` | **9.3 s** | 6.3 s |
| `table-squat` | **Just over 9 s** | 6.2 s |
| `journal-flood` | **10.2 s,** and 3 of 96 votes late | 6.5 s, and none late |

Earlier, `table-squat` was **breached** until there was a reserve for payers (spec R5.1), and `costly-blocks` until [its signatures were made cheaper](#the-costliest-blocks).
With two attacks' networks on one VM, `pool-squat` and `journal-flood` were **breached**, with a p99 of 9.3 and 23.7 s. Run alone at that commit, both were withstood.

### The costliest blocks

`bin/attack costly-blocks --seed N` was withstood in each of five runs at `468d6b29`. They had three cores of a busy machine, on which Kestrel took 0.10 to 0.20 s for 2,000 transfers, and Ordo 0.4 to 0.8 s.
A cell is how many times as long a block took, as the median of three. The bound is 5. The first column is one run on the same cores, before [the cure](../decisions/execution/fuel-prices.md#slow-signatures). The VM of 8 cores has not been tried again.

| Block | Before | Seed 1 | 2 | 3 | 4 | 5 |
|---|---|---|---|---|---|---|
| Kestrel: odd signatures | 3.7 | 2.0 | 1.7 | 1.9 | 1.9 | 1.6 |
| sr25519 signatures | 3.3 | 1.2 | 1.7 | 1.6 | 2.0 | 1.7 |
| Batches of keys with odd proofs | 3.8 | 2.7 | 2.1 | 2.1 | 2.1 | 2.5 |
| Bad proofs, under odd signatures | 3.8 | 2.2 | 2.3 | 2.5 | 2.6 | 2.9 |
| Unreduced signatures | Not tried | 3.2 | 2.7 | 3.0 | 3.3 | 3.5 |
| Bad unreduced proofs, under unreduced signatures | Not tried | 2.8 | 3.0 | 3.3 | 3.5 | 3.8 |
| The worst of the other seven | 2.3 | 1.8 | 1.7 | 1.9 | 1.5 | 1.8 |
| The worst single block, which is not judged | 7.3 | 3.8 | 3.3 | **5.9** | 4.6 | 4.1 |
| Ordo: the worst kind | 3.2 | 2.7 | 3.6 | 3.0 | 2.9 | 3.0 |

None of these blocks made either client keep over 1.5 times what transfers do, or write over 2.8 times as much.
`deep-trie` was withstood in its one run with both clients there. A cell is how many times the time of transfers a block took, then what was kept, and what was written.

| Block | Kestrel | Ordo |
|---|---|---|
| Puts at the ends of the longest paths | 0.4, 0.8, 0.8 | 1.5, 1.1, 0.2 |
| Puts under full branches, in the worst of four shapes | 1.6, 4.4, 4.0 | 1.9, 3.9, 0.5 |
| Transfers to accounts with chosen neighbours | 1.2, 4.4, 3.9 | 1.4, 3.8, 1.2 |
