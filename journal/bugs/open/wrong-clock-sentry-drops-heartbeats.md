# `wrong-clock-sentry-drops-heartbeats`: keys could not resume behind sentries with wrong clocks

**Found by** a tester of the network, by reading, at `5d4a5efb`.

**Cause.** A node held, and so relayed, only heartbeats whose slot was near by its own clock (S7.2). A restarted validator whose sentries all had wrong clocks therefore could not resume in a stall.

**Fix.** In a stall, a node with no key holds heartbeats of any slot from F's on, as a led node does. We had thought that this needed a second table, but the one table already has its bound, and lets no far slot hide one that agrees. Each validator still judges them by its own clock.

**Cost.** In a stall, a stranger can have full nodes pass on an absent member's old heartbeats.

**What is left.** A sentry whose clock is behind, but past F's slot, fetches no body of a later slot. We had thought that the stall then lasts longer by that clock's error. It is worse.
With every sentry 15 slots behind, a restart of all had not ended after 33 slots, in 6 simulated runs of 6. Each member builds its own fork, which the others see 15 slots late, so no heartbeat names a head that they know (S8).
Set the sentries' clocks right.
A cure would have sentries fetch and serve blocks from their future, which is what F10 keeps a faulty author from having them do. `OutageStoriesTest.orBehind` is expected to fail.
And at such a sentry no heartbeat agrees, so a member's old one from far ahead, if someone replays it, hides its true ones.

**Test.** `OutageStoriesTest.keysResumeThoughEverySentrysClockIsAhead`, which halted without the fix. `FetchingTest`'s expected failure now begins with a stall, and passes. A test of `HoldingTest` that refuses a far slot now does so outside a stall.
