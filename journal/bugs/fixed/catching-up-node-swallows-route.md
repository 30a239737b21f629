# `catching-up-node-swallows-route`

**Found by** a tester of the core, at `a0af39e1`.

**How it showed.** A sentry's nearest peer was catching up through 16 past sets. The validator behind it voted in 13 of 23 rounds.

**Cause.** A node stopped being [stuck](stuck-node-swallows-route.md) when its position moved, and each set that it replayed was such a move.

**Fix.** Entering a set's first round no longer counts (N13.1). That costs nothing.

**Tests.** `RoutesTest.replayingAChangeOfSetDoesNotEndBeingStuck`. With Kestrels on the fast preset, the tester's script gave 40 of 41 rounds. On the default one it ran out of time before it measured anything.
