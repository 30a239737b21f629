# `slow-link-never-catches-up`: a node on a slow link fills it with repeated bodies, and stays behind (open)

**Found by** a tester of P21, on real nodes of both clients.

**How it showed.** A node with a link of 10 Mbit/s was down for 150 s, while the chain carried 2 Mbit/s. It missed 37 MB. In the next 240 s a Kestrel fetched 291 MB, and imported nothing after the first 26 s.
An Ordo fetched 298 MB, and was still 10 blocks behind. Both caught up at 25 Mbit/s, and an Ordo that was never stopped stayed level at 10.

**Cause.** A peer that does not deliver may delay the next request by one timeout at most (N14). On a slow link every answer is late, so each body is asked of every peer, and the copies queue behind each other.
Kestrel also forgot a request after 20 s, dropped its answer against N14, and sent another in its place. So its queue never drained.

**Mended in Kestrel.** It takes the answers to the last 16 requests that it has given up at each peer. And a request's 20 s begin anew whenever its peer answers an earlier one, so a slow peer is asked no faster than it answers.
In one run of the same case a Kestrel then went on importing, but was 9 blocks behind after 200 s and 241 MB. At 7 Mbit/s it was 15 behind.

**Cost.** A request that a peer ignores can hold one of that peer's eight places for longer, while the peer answers earlier ones. No other peer waits for that.

**Tests.** `FetchingTest.aBodyThatComesLongAfterItsRequestWasGivenUpIsStillTaken` and the one after it.

That fix let silent strangers pin heap, which is mended: see [`overdue-requests-keep-drafts`](overdue-requests-keep-drafts.md).

**A later tester** ran the first case again, once: a Kestrel at 10 Mbit/s went on importing, but was 8 behind after 200 s, and one at 25 caught up in 41 s.

## Kestrel's cure: one window for all peers

`BodyWindow` treats the node's own link as TCP treats a path.

- Bodies are asked for only up to a window of heights above the last executed block. It starts at 4, grows with each answer that took under a second, to 80, and halves with each that took over two. While nothing comes it is 2.
- A body is asked of another peer only after twice the time that the quickest of the last three peers took. For an old block the wait starts at 4 s, and doubles while nothing comes.

Taking the quickest is what tells a full link from a slow peer: one quick answer undoes what liars have shown. Strangers' times count only for strangers, and a validator never waits longer for a new block.
We limit heights and not requests, since bodies that never come would otherwise hold the places.

A node 28 MB behind on 10 Mbit/s, with the chain at 2 Mbit/s, was level after 41 s, having fetched 51 MB of a chain of 43 by 59 s. The link allows 30 s. A trial that counted requests, and doubled its patience at each late answer, took 75 s.
`FetchingTest.aSlowLinkCarriesEachBodyAtMostTwice` now passes.

The first version put empty bodies under the window too. They are never asked for, so it never grew, and a node took four blocks a pass through 4,400 empty ones. A test caught that.

It costs three more round trips before a fast link is used fully. And if the first peer asked for an old block is silent, the next is asked after 4 s, not 1 or 2.

## Before that

Both clients asked for the same bodies again, and so stayed behind on such a link. Ordo's test is "bodies that are still on a slow link are not asked of that peer again" in `ordo/test/sync.test.ts`, which shows only the first kind of repeat below.

We tried three rules in Ordo, with one run each. An unchanged Ordo beside them was 51 blocks behind after 240 s.

| A body is asked for again | After 240 s |
|---|---|
| Not of a peer that has yet to answer for it | 18 behind |
| Only of peers with under two such requests open | 5 behind |
| Only of peers with none | Level, after 293 MB |

All three still filled the link, and the last two could let a liar's requests starve a retry at an honest peer. So none was kept.
A cure must tell the node's own full link from a silent peer, and neither client measures that.
