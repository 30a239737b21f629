# Ordo keeps one record for each sender and nonce

*2027-01-08*

Ordo tracked bytes, and judged them at the head. It ended a replaced transaction's watch while that could still run, let an untipped
rival replace by rank, offered nothing behind a gap, and forgot its nonces with its disk. The spec's answer is R5 and
[copies](../../../spec/interfaces/copies.md). This supersedes what [the earlier entry](ordo-accepted.md) says about letting go.

Gone are the contested slot, the count of refusals, timely blocks, the list of the replaced, the separate queue of imports, and the cache of recent blocks' hashes.
It did not come out shorter. `pool/` went from 1,956 lines to 1,939, and the list of keepers, the recall and the making of lost copies add about 410.
The fate of a nonce, and saving who a transaction is kept for, took what the deleted rules had freed.

## What used a nonce

| Option | |
|---|---|
| An index by sender and nonce | A call and a write for every finalized transaction, and a migration. Not built |
| Name the last 256 blocks at a start | Up to 512,000 calls before the first answer. Not built |
| Bisect the account's nonce over the stored states | Chosen. Ordo prunes no final state. It takes at most 25 calls in a chain of 3,000 blocks, and then names one body |

The same search finds the block that holds a transaction which is sent again, so that now succeeds at any age.
It needs a nonce that never falls, which X7 now states.

## When to ask whether one is dead

Validating every kept transaction at each F would take longer than a slot for a large backlog. So Ordo asks at F only about a leader that the head has refused, or whose record a client touches.
A tip is read only once a rival exists, so neither the pool nor the journal stores one.

Offering behind gaps has a trap. A full pool drops its oldest gap for a newcomer, so kept ones would push one another out at every head, and each be validated and gossiped again.
They are offered only while the pool has free space.

## Damage

A start whose journal may have lost something erases the stamps before it rewrites the files. Otherwise a second start would find whole files and a good stamp, and skip the recall.
A record that both files lose under a running node used to be let go, which freed its nonce. Now the node stops, and its next start recalls.

The chain database had a like fault. LevelDB drops a damaged end of its log, and a diverged node writes little after its record, so one flipped bit made it forget (seen).
A file beside the log now names a batch that must be there.

## What it costs

One validator, which is also the keeper, and one full node, with slots of 1 s. A WebSocket sends 6,000 watched transfers from 100 accounts to the full node at a steady rate.
All share three cores of a 32-core VM, whose load average was 20 to 30. Versions ran in turn, and every payment was finalized.

| Rate | Version | Answer, median, ms | Answer, p99, ms | Full node's CPU, ms each | Validator's |
|---|---|---|---|---|---|
| 300/s | `25bae47e` | 5.4, 2.9, 3.2 | 106, 81, 74 | 2.30, 2.12, 2.20 | 1.85, 1.70, 1.80 |
| 300/s | Records, with noting cut out (a later series) | 5.8, 4.3, 5.1 | 87, 100, 85 | 2.54, 2.38, 2.29 | 1.99, 1.84, 1.78 |
| 300/s | Records and noting | 18.5, 8.4, 11.2 | 178, 123, 115 | 3.06, 3.01, 3.09 | 1.98, 1.70, 1.85 |
| 800/s | `25bae47e` | 10, 20, 30 | 239, 326, 408 | 1.30, 1.28, 1.30 | 1.01, 0.97, 1.00 |
| 800/s | Records and noting | 39, 714, 37 | 382, 1,343, 367 | 1.45, 1.50, 1.35 | 1.02, 0.92, 0.95 |

Most of the cost is the note (R5.4): three more syncs in a row before an answer. Notes are shared, so it falls as the rate rises. The run with a median of 714 ms was not traced.

## Wrong guesses

- That a node which has finished its recall can accept at once. A named keeper may call first, and was then no candidate until the node's own dial, so clients got 1016 for seconds, in 14 of 18 runs.
  The list already says whom an earlier dial reached. With that, 12 of 12 runs passed.
- That a node with two peers has its copy kept by the one that a test means. The first test of a lost disk failed so: in 4 of 25 runs the author was the keeper,
  and the recall rightly ended at once, with right answers. The test now gives the node one candidate.
- That every `data` of `state_call` is `0x` hex. polkadot-api sends an empty string.

## A second reading

The restated tests are as strict as before, or follow a changed rule. The diagnosis of the recall test holds: with the old set-up and the keeper paused for 300 ms,
the node recalled from the author, refused all three rivals, and gave the right nonces. But one candidate leaves a recall from two keepers untested.
A test now covers that, and fails if the recall ends at the first keeper's answer.

Reading the code against the spec found no fault, and so missed two that were in the spec itself, which trials with real nodes then found. A recall ended before the node had the blocks that
its keeper held final (R5.5, step 5), and a keeper refused a copy of a replaced payment (N15.2). Both are mended, with tests.

Two narrow ways to end a recall too soon are left, neither of them reproduced:

- A KeptPage does not say which name it is for. If one keeper is listed under two names, a late second answer for the first can pass for the answer for the second.
- A keeper that called in is listed by its Hello's address. If a dial of that reaches the node itself, as with equal private addresses on two hosts, R5.5 takes the keeper as finished.
