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
