# Receipts and feeds

## The problem

A study of users at `7cca5b06` put a till 80 ms from a node, on the fast preset at 1,000 transfers a second. These are its medians of 30 payments.

| Client | In all, ms | Over 1 s | Downloaded |
|---|---|---|---|
| A bare watch, which learns no outcome | 354 | 0 | under 1 kB |
| polkadot-api | 784 | 0 | 348 kB |
| polkadot.js | 971 | 12 | 344 kB |
| dedot | 999 | 14 | 692 kB |

The libraries ask for a nonce and a block before they sign, and afterwards fetch the whole block and all its events. After 256 U the events were pruned, and a payment that paid looked like one that failed.
Across a cut of 3 s, polkadot-api skipped 7 finalized blocks of deposits and polkadot.js 10, with no error.

The floor for a till is the bare watch: one round trip beyond the node's notice. The floor for a validator is nothing, since it serves no till.

## Where the events are kept

Only the last was built, so the costs of the others are estimates. A transfer has 191 bytes of events.

| Option | Against it |
|---|---|
| Keep states longer | A state's rows are ten times its events |
| A value beside the body in RocksDB, at import | It is on the way to the prevote, is written for forks that lose, and goes through the log and then a table |
| The same after finality, with an index by account | Two or three sorted entries for each transfer on every validator, which is more than both present indexes. The pruner would have to wait for it after a leap of finality |
| **Copy them when their state is pruned** | The events are read back from disk 256 U later. An old block's are found only by reading them all |

The last needs one rule, and no migration: a block's events are in its state until the pruner has synced them to a file. A folder of any earlier format has them from its oldest state on, and an archive writes nothing.
No crash or leap of finality can open a gap, since the thread that would make the gap is the one that copies. Each file holds its program too, so nothing else must outlive it.

It cost a validator 81 bytes written for each transfer. Its whole pruning thread took 6.2 µs for each, which includes the deleting that it did before, and the code's warming. The copy was not timed alone.
That is one run of `receipts.js 1000 0 280` at `5a261a45`, with one core for the validator, on a crowded machine, and only its last minute or so was pruned.

## Any program

The commands had a table of the shipped program's events and their lengths, which an upgrade would have outdated. The node instead walks each record by the metadata of the program that ran the block, and takes every `AccountId32` for an account that the event names.
The first pass allocates nothing for a value, and only a record that someone wants is decoded.

## The receipt

It depends only on its block, so it is written when the block becomes the head, and finality only sends it.

A repeat needed more than the watch gave. Once a payment's era has ended, the program refuses it for its `signature`, and a node that cannot find it by hash says 1010 for a payment that ran.
So before any refusal the node asks what used the nonce. That can read an old block, so it is done within the call, in the client's share of time. A first draft did it when the refusal was settled, on the `admit` thread, where forged transactions with old nonces would have bought about 2 ms each.

A rival's receipt is not given as the answer, since a careless till would read its "succeeded". It is error 4007.

## The feed

| Option | Against it |
|---|---|
| A subscription from a cursor | The node must pace history to a slow reader, or drop it. It needs its own shares of time, has no rate limit, and no HTTP |
| The same, with prefixes of accounts to fit one request | Anybody can pay an address that shares a prefix |
| **Pages that the client asks for, which wait when empty** | A round trip for each page. A reader over a slot away sees every second block a trip late |

A page is an ordinary call, so every limit of a public node applies with no new code. One that has nothing to tell is paused, as a question about a coming block already was, and made again when F moves.
100,000 addresses are 5 MB, and a request may have 2. So they are defined in sets, named by their hash, which the node may forget at will.

## What the first measurement showed

[The results](../../../docs/results/receipts.md) have the method. These are p50 and p99 in ms after finality, at 4,000 payments a second, with the far rows less their 40 ms. The first two columns are single runs.

| | Watches alone, at `79b7f2e8` | Receipts and 1,000 feeds, there | The same at `5a261a45`, the middle of three |
|---|---|---|---|
| A far till | 11, 20 | 40, 68 | 17, 35 |
| A far watch | 12, 20 | 21, 64 | 16, 37 |
| A feed of one account | | 39, 79 | 27, 52 |
| The node's cores | 1.75 | 2.39 | 2.24 |

We had guessed that writing receipts during the vote would hide their cost. Next to a lone validator there is no such time, and 2,000 receipts took 20 ms on one thread.
Each was decoded into maps, turned into other maps, and given to Jackson. These figures are CPU time on a crowded machine, with no two accounts alike.

| Change | A receipt, µs |
|---|---|
| Maps and Jackson | 9.7 to 10.7 |
| JSON straight from the bytes | 5.8 to 6.5 |
| Remembering the last addresses, which cost 1 µs each | 4.6 to 4.7 |

Feeds also stopped asking the database for the newest headers. That was not timed alone, and the last column above includes other work on RPC's sockets and the pool.

## Found on the way

- A thousand calls of one batch could wait for one long receipt, and each held its own copy, which no limit counted. They now share it, and a batch's late results count towards its limit.
- Copying made the pruner read old states, so damage in one would have stopped the node at every start. It now loses that block's events, and says so.
- A feed answered before its node had caught up, and so could name a lower F than a client had heard. The check of the promises listed it among the early answers.

## The distance left

A till is at the watch's floor, within the noise of 130 samples. Both are 15 ms after finality, since a block's notices go out one by one.
History is read at 560 to 1,000 full blocks a second on one core, so a feed that was away for a day at full load takes three to five minutes. Most of that finds nothing. A filter of each block's accounts, of about 4 kB, would skip 98% of blocks for one account, but the validator would have to decode events to write it.

## How far back a search reaches

The two indexes held `kept_bodies`, which is 80 minutes on the fast preset, though bodies and events stay while the disk has room. So a till that came back the next day was told 4002.
An index was cut into spans of 1,024 blocks, and a search reads one key in each. The costs below are arithmetic, and only the last option was built.

| Option | Against it |
|---|---|
| Just keep the spans | A quiet fast chain has 77,000 a year. And RocksDB held every filter in memory: 0.9 GB for each day at 4,000 a second |
| One span, as an archive has | Random keys are rewritten at each level, for about 1.5 kB a payment, and nothing can be forgotten without reading the bodies |
| Copy an old span to a flat file, as with events | A second format, and a sync of 70 MB that a vote could wait behind |
| **End a span at 128 MB, and let RocksDB read filters in parts through a cache of 64 MB** | A search that finds nothing reads about 100 spans for each busy day that is kept. History takes a third more disk |

That also bounds an archive's memory, which grew with its filters. A refusal asks whether its transaction has just run, and anyone can cause one, so it still searches only `kept_bodies`.
We have not timed a search on days of history.
