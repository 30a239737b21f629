# Making Ordo take nobody's word

*2027-01-05*

A review broke Ordo four ways with nothing but words. Nine addresses made it fetch 9 of 120 real offers. Strangers that were first to announce each block
made finality lag by three. A member filled it with votes for far rounds, and used them to make strangers its only sources of votes.
The spec's answer is N14. This supersedes what [the entry on overload](ordo-overload.md) says about timeouts, and about peers that are behind.

## One way to fetch

Headers, bodies, entries, justifications, votes and transactions each had their own loop for asking peers in turn, and each loop let the first claimant
hold the request, and double the wait for the next. They now share `Inquiry`.

| Option | Why not |
|---|---|
| Ask every peer that claims the thing | Up to 25 copies of each body, exactly when the node is late |
| Keep two requests open | Liars announce before honest peers can, so they take both |
| One request open, which any peer with more credit overrides | Chosen. It costs a second copy only when a worse peer was first |

Credit has two parts: whether the peer is vetted, and whether its origin has let a wait run out in the last eight slots. Among equals, a liar costs one wait.

The first version doubled a peer's wait each time that it was asked again, and held the others back for all of it. A seeded test of up to twelve liars showed
a peer with one turn in a minute. Now the hold is always one wait, and only the pause before that same peer is asked again doubles.

## What else the audit found

| Input | What a claim could do | Now |
|---|---|---|
| Status | Have made-up heads asked of honest peers, and use up a pass's requests | A claim is put only to those who make it |
| Status | Make an author shrink its blocks | Only the node's own work counts |
| Votes | Open any number of rounds, and earn a place as a source with them | Eight rounds a slot for each origin, and they earn nothing |
| Transactions | Bury a real transaction in the sender's own junk, and have the honest copy ignored | It also waits in the queue of another peer that has it |
| Justifications | Vouch for a rival block with no valid signature | Only a valid one vouches |
| Blocks | Cost a million items to decode, since those inside a digest were not counted | All count, and the rest of a long answer is left unread |
| Hello, Peers | Wash out the address book, overwrite a hint, or leave no place for dialling out | Shares by subnet, and a third of the places for vetted peers |
| Folded | Use up an honest relay's allowance at the next node | Eight lists, from each peer that was asked |
| RPC | Get a turn for each connection | Time and memory are shared by address |

Turns were equal in number, so whoever had the longest jobs got most of the thread, and members had no limit at all. One queue, `FairQueue`,
now shares time among peers, among RPC addresses and among the pool's origins. Time spent on new votes is charged to nobody.

## Votes

With 600 keys in 7 processes and slots of 2 s, a node with one key spent about 160 ms a slot on votes. Checking 1,200 signatures took 84 ms of that,
writing to sockets 15, and saving the rounds 12. No signature was checked twice. That is one run, on a shared machine with a load average of 46.
libsodium has no batch check, so nothing simple is left to gain, and nothing was changed.
