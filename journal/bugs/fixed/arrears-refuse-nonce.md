# `arrears-refuse-nonce`: an Ordo that was far behind answered the next nonce with 4005

**Found by** `bin/promises record --acts short`, at `e5d923ff` with `--seed 310303 --preset fast`, and at `f01af494` with `--seed 310305`.

**How it showed.** Woken from a long pause, an Ordo answered `system_accountNextIndex` with 4005, "this node is catching up". That broke P28, eight times in the first run and twice in the second.

**Cause.** A node [in arrears](../open/ordo-arrears.md#resting-after-all) rests, and R1.1 says that one which rests holds such a request. Ordo did so only while its F was less than 5U and 10 s old, to spare clients a long wait. R1.1 has no such case.

**Fix.** The exception is gone. A request waits until the rest is over, and T more. A malformed account now gets its error before the wait.

| Option | Why not |
|---|---|
| Answer from the old head | The node knows that a quorum has finalized later blocks, which may have used that nonce |
| Answer 4001 | A node that has caught up stays so (S9) |
| Allow 4005 in R1.1 | That weakens P28 |

**Test.** `arrears.test.ts`, "a request for a nonce waits out the rest". It replaces one that asked for the 4005. Both seeds now hold P28 and P33, in one run each on three cores.
In a third run, of the first three acts, two Ordos were in arrears for 13 s. Four requests that met that were answered with a nonce, after 15 to 16 s.

**Cost.** A client waits for as long as the node is in arrears, so it needs a timeout of its own. Other requests of a WebSocket are answered meanwhile. Later ones of an HTTP connection wait behind it.

## `waiting-nonces-fill-ordo`

**Found by** a tester of that fix, at `c9554e80`. In 30 s, 160,000 waiting calls took an Ordo in arrears from 114 to 1,056 MB. Before the fix it was 787 MB.

**Cause.** A call that waits was charged only for its text. And it was tried again after each T, with each try's promises chained to the last, so it grew for as long as it waited.

**Fix.** It is tried again only once the arrears are over, and every call that waits is charged 2 KiB. So the clients' budget drops the connections that have most of them.
In one run of the same case the node stayed at 426 MB, and dropped eight of the ten connections.

**Tests.** In `sharing.test.ts`, "a call that waits out arrears", and the next.
