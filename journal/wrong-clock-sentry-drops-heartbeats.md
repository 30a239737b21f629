# `wrong-clock-sentry-drops-heartbeats`: keys could not resume behind sentries with wrong clocks

**Found by** a tester of the network, by reading, at `5d4a5efb`.

**Cause.** A node held, and so relayed, only heartbeats whose slot was near by its own clock (S7.2). A restarted validator whose sentries all had wrong clocks therefore could not resume in a stall.

**Fix.** In a stall, a node with no key holds heartbeats of any slot from F's on, as a led node does. We had thought that this needed a second table, but the one table already has its bound, and lets no far slot hide one that agrees. Each validator still judges them by its own clock.

**Cost.** In a stall, a stranger can have full nodes pass on an absent member's old heartbeats.

**What is left.** A sentry whose clock is behind, but past F's slot, fetches no body of a later slot, so blocks pass it late by that clock's error.
We had thought that the stall then lasts longer by as much. It is worse. In the simulator, all nodes restarted after 40 slots, with every member behind a sentry of its own:

| Every sentry's clock is behind by | Slots until finality |
|---|---|
| Nothing | At most 13, in four runs |
| 6 slots | 9, 12, 37 and 80 |
| 30 slots | It had not returned after over 700, in one run. The members had different heads, and their keys stayed silent |

That was not run on real nodes. The cure that we see is for a sentry in a stall to fetch and pass on blocks of any slot. But its clock is what bounds a faulty author's blocks of [far slots](far-slots.md), so that needs another bound, in both clients. It was not tried.
The expected failure is `OutageStoriesTest.soTheyDoThoughEverySentrysClockIsBehind`.

At such a sentry, too, no heartbeat agrees, so a member's old one from far ahead, if someone replays it, hides its true ones.

**Test.** `OutageStoriesTest.keysResumeThoughEverySentrysClockIsAhead`, which halted without the fix. `FetchingTest`'s expected failure now begins with a stall, and passes. A test of `HoldingTest` that refuses a far slot now does so outside a stall.
