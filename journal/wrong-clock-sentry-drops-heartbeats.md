# `wrong-clock-sentry-drops-heartbeats`: open

**Found by** a tester of the network, by reading, at `5d4a5efb`.

**Cause.** A node holds, and so relays, only heartbeats whose slot is near by its own clock (S7.2). A restarted validator whose sentries all have wrong clocks therefore cannot resume in a stall. Votes and blocks still pass.

**Why it was left.** Nearness is also what stops old heartbeats from being replayed through the network. Relaying the others needs a second table with its own bound, in the spec and in both clients.
One sentry with a right clock is enough, and the others report `wrong_clock`.

**Expected failure.** `FetchingTest.aNodeWhoseClockIsWrongStillRelaysHeartbeats`.
