# References, large batches, sponsors, multisig and the total issuance

**The problem.** Three users' trials of 0.2.0 found that a payment could carry no invoice number, nobody could pay another's fee, a treasury hung on one key, and one bad payee failed a batch of 16 with no word of which.
Wallets also looked for the total issuance and a dry run, and explorers for a block's author. All of it had to come with no change to the host, since nodes of 0.2.0 must run the new program, and at no cost to a plain transfer.

Fuel figures are exact, from Kestrel's conformance target on the full preset. Unless a line says so, an option that lost was argued and not built.

## What a transfer costs

A block of 500 transfers between two accounts.

| | `admit` | `dispatch` | `end`, for each | `begin`, once | Keys written by the two calls | By `end` |
|---|---|---|---|---|---|---|
| Before | 434,968 | 292,738 | 13,456 | 276,533 | 3 | 6 |
| With the new calls | 435,113 | 292,958 | 13,851 | 329,980 | 3 | 7 |
| And accounts, amounts and prefixes written in one step each | 434,601 | 291,995 | 13,305 | 329,312 | 3 | 7 |

The reads are the same four. The new key is `TotalIssuance`, which no transaction reads, so recorded calls hold as before. I expected that inlining the prefixes alone would pay for the new checks. It did not: the second row has it already.

No difference in time shows. Two conformance targets in turn built 30 blocks of 1,000 new transfers, after 15 to warm up. The median was 71.0 ms before and after, and the ranges 51 to 121 and 48 to 120. That is one run on four cores of a crowded machine, signatures included, so it could hide a few percent.

## A batch's events

A dispatch returns at most 4,096 bytes, and 256 payments to new accounts have 31 kB of events.

| Option | |
|---|---|
| Raise the limit | A change of the host: old nodes would abort the call |
| A bit for each item, from which `end` makes the events | `end` does not see the body, and 256 payees alone are 8 kB |
| One growing key, as Polkadot has | Every batch would read what the last one wrote, and none could be replayed |
| **The rest under a key of the transaction's own, which `end` clears** | Chosen. The output stays full, since `end` gets 200 fuel for each byte of its input |

`end` has 16 MiB, and a block is bounded by the fuel that is used, not what is paid for. A remark with an event needs a few thousand, so a block could have held tens of megabytes of events. So cheap items are padded with reads of a key that nothing writes. The fullest blocks, which both clients import to the same root:

| Full of `forceBatch` with | Items | Fuel for each | Events, kB | `end`'s fuel, of over 400 million |
|---|---|---|---|---|
| Payments to new accounts | 5,120 | 307,928 | 682 | 56 million |
| Those, each with the longest reference | 8,448 | 212,479 | 1,529 | 116 million |
| `remarkWithEvent` | 17,920 | 107,972 | 1,407 | 116 million |
| `remark` | 67,072 | 26,900 | 552 | 62 million |
| Payments too small to open an account, as first landed | 26,624 | 57,733 | 375 | 32 million |
| The same, padded | 5,120 | 313,491 | 72 | 8 million |

I missed the fifth row at first. Each item looks up a stranger's account, so it had five times the random reads of any earlier block. `asMultiThreshold1` had the same flaw, and has the same cure.

The host undoes only a whole dispatch. An undo log in the program would let `forceBatch` hold any call, but costs a read for each write, and undoing a `put` over 64 kB costs more than its weight. So `batch` and `forceBatch` hold only transfers and remarks, which check before they write.

## The sponsor

| Option | |
|---|---|
| The customer's transaction, with a second signer who pays | One sponsor that empties its account voids any number of senders' pooled transactions, for one fee |
| The sponsor's transaction, using the customer's own nonce, as Polkadot's `pallet-meta-tx` does | The nonce is then used by a transaction of another name. `tessera_nonceFate` and receipts could not say by what, and an accepted payment of the customer's would go stale |
| The same, from a keyless account that is derived from the customer's | No pooled transaction can be touched at all. But the customer could not pay from its ordinary account |
| **The sponsor's transaction, with a nonce of its own for each signer** | Chosen |

What remains is that a sponsored call can empty an account that has pooled transactions, with none of them in the block. That costs a whole fee for each account, as emptying it directly does, which is why a sponsored call cannot lie in a batch. Kestrel's pool asks again about senders in rotation, and an author drops such a run at once. That is the pool's design as it was; I ran no flood of this kind.

Polkadot reports a failed inner call as a success that holds an error. Here the transaction fails, for multisig too, so that a till which reads a receipt's outcome is right. The host then undoes the dispatch, and a nonce used there would come back: the sponsor could send a "failed" payment later. So admission uses it, and notes for which transaction. That also lets the signer use ECDSA, which only admission may check.

The signature names the sponsor. Otherwise a stranger could send the call first, and the sponsor's receipt would say `Stale` of a payment that was made.

## Rank

As first landed, a payment with a reference was a heavy call. A flood of bare transfers would have left it one place in 64, though it pays more and uses 4% more fuel. Now one transfer with remarks and a sponsor ranks as a transfer, and counts towards the price at any age as one does.

## The total issuance

A running chain has no record of what it began with, and 40 GB of accounts cannot be added in a block.

| Option | |
|---|---|
| The council states it | Wrong as soon as a fee is burned during the notice, and nobody can check it |
| A census in `end` | `next_key` would skip each account that the block reaped, at 50,000 each |
| Transfers keep the census true | A key that every transaction reads and writes |
| **A census in `begin`, which `end` keeps true from the events** | Chosen. 250 accounts a block |

A total that an earlier program has run past is stale, as under a substitute, so the census then starts again. The checker's model follows the total by balances, not by events, so the two check each other.

## The author

polkadot.js and Subsquid take it only from a digest item of BABE, Aura or a few others. No program can add one, and a node that added one to its answer would change the header's hash. So the block's events name it, and last as long as its body. `author-not-found` stays open for those two fields.

## `compute.run`

It is compiled out by one constant, and the edition for tests differs from the shipped one by one unit of fuel in a transfer. A setting in the genesis would have left it in every chain's metadata, where wallets offer it.

## The checks ran on the first program

Until `cc1cc323`, every chain of `checks/` began on version 1 unless its test named another. So most tests of the stock libraries, the guides and the bugs never met the program that real chains get. They now begin on the current one, and a test of an upgrade names the old. The attacks still use version 1.

Four tests failed at the change, each for holding version 1's numbers or layout: two depths of the stack, a program that was no longer newer, an incident with no successor, and a schedule of the first program. They were given the current ones, or name version 1.
It also showed a real bug, that [a `batchAll` stops Subsquid](../../bugs/open/batch-all-stops-indexer.md). The cure is one line of the program, but it changes state roots, and came after the last check. So the guide's indexer now reads only events, and listed all 224,000 transfers of 20 full blocks of such batches.
