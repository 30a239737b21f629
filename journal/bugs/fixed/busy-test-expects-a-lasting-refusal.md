# `busy-test-expects-a-lasting-refusal`: a test took a node's first refusal for its last word

**Found by** one of three full runs, at `bd7e56330`.

**How it showed.** In `checks/clients/busy.test.ts`, a wallet's payment was accepted just after the flood had been refused.

**Cause.** Read from a node's log, and not reproduced. The test's. Under [the door's one measure](../../decisions/node/one-measure-at-the-door.md), a backlog of about 8,000 is long while its oldest is one block old, and is short again once a block has taken that one. That run's blocks held about 8,000. Only 10,000 stay long through a stall.

**Fix.** If fewer were taken, the test lets the pool drain and floods again, until the refusal lasts. Its assertions, and its bound on what a node may take, are the same.
