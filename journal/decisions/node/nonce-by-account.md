# Asking by account before a nonce is given out

**Problem.** A machine was lost, and its replacement gave out a nonce that it had accepted. Five records of faults under load showed that three times, at `7cca5b06`.
`docs/limits.md` called it incurable, since "nothing that it can reach has the payment". That was wrong. A connected peer kept the payment, under a name that followed from the lost identity.

## Options

These were weighed by argument, and only the last was built.

| Option | Why not |
|---|---|
| Ask only while the identity is new | A restart must remember that, and nothing says when it ends: a payment behind a gap may wait for ever. Every node of a launch is new, too. It also misses a machine that is restored whole |
| Ask every peer for every nonce | Right and simplest, but each nonce then costs a round trip to the slowest of some 25 peers |
| Fetch all that each peer keeps, at the start | No new message. But it needs a bound, so it fails just when there is a backlog, and each newcomer takes on strangers' payments |
| Ask until the peer has nothing older than the connection | One stuck payment at any peer makes every request ask, for ever |
| Fetch a list of senders, and then ask about those | Two pairs of messages, and a list with a bound |
| **Ask, and let each answer carry a summary** | Chosen (R5.8, N15.4) |

The summary is 8,192 bits, one for each hash of an account and a nonce. What a forerunner accepted is older than the connection, so it is in *every* summary until it is final.
The asker therefore intersects them. It needs no clock, no stored flag and no cache, and a summary of a quiet peer rules everything out at once.
A first draft hashed the account alone. A busy account would then have stayed in doubt for good, since it always has something open.

The peer counts its records by mark as they open and close, so an answer is a few look-ups and a copy of 1 KiB. It gives each peer 1,000 answers and 2 MiB a second.

## What a liar can do

A vetted peer that sets every bit and answers slowly adds up to 1 s to each nonce. An account whose nonce moves faster than that gets 4005 after 16 rounds. Answering 4005 on silence would have let one peer refuse every nonce.
The first text gave 4005 whenever a peer's transaction found no room. A liar could have filled its own room, and refused every account, so only the very nonce counts.

A silent peer costs the same 1 s for as long as it stays connected, and the mark stays in doubt. `RandomClientsTest` met that: it waited for a nonce inside one of the node's own tasks, and each wait let the next such task begin another, without end.
It now judges every answer at the end, and requires that each came. A first attempt never waited at all. That changed its load, since submissions then met a start's inquiries, and one got a late 1014. So it still waits for the first nonce after each start.

## What is left

Only candidates are asked. In a network of hundreds, the replacement's peers seldom include the old keeper. Gossip then brings what is ready to run, but not a payment that waits for funds or behind a gap. `rpc.keepers` remains the cure for that.
No better question can close that. Take two runs that differ only in whether one node, which the replacement does not ask, keeps such a payment. The replacement has no disk, and gets the same messages in both, so it gives the same nonce.
A cure must therefore ask every node, or limit who may be a keeper to those that a replacement can work out. Named keepers do the second. Keepers drawn by account from the members would too, but would put every copy on the validators, and that was not built.
A submission asks nobody, so a new machine may still accept a rival of what its forerunner accepted, from a client that did not ask it for the nonce.

## For a redesign of the pool

| Machinery | Could it go? |
|---|---|
| Inquiries with peers in no list (R5.7, the second kind), and hearsay | For nonces, yes: this asks the same peers, with no limit of pages and no unchecked transaction. They also refuse an equal rival after a restore, so a submission would have to check its mark too. That is one bit test |
| Names, heirs, probes and the export's `.names` | Mostly. They exist so that a keeper can pick out one node's copies. With the test above, a recall need only *reach* its keepers and hold their summaries. But copies would then come back only when asked about, so a lost node would not make a second copy again, which P34 promises |
| The list and its stamps | No. They say whom to dial and wait for, and a summary cannot speak for a peer that is away |

**Tests.** `NonceQuestionsTest`, three in `LostDiskNonceTest`, and `bugs#lost-machine-gives-out-nonce` on real processes, with each client as the other's keeper.
