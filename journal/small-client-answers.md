# `small-client-answers`: five lesser faults in what clients are told

**Found by** a tester of the clients and connectors. Rank 3, but for the first, which is of rank 2.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A restarted Kestrel answered a payment that it had just finalized with 1010 `era` or 4005. A wallet that followed the guide paid again | The pool's memory of recent blocks starts empty | Before it refuses, the node searches its index. That costs about six reads | `SendingAgainTest.aFinalizedPaymentIsStillKnownAfterARestart`, which failed without it |
| Kestrel refused a call that named over 1,000 keys, and Ordo did not | The spec was silent | No code changed. R1 and the guide now give the limit, which bounds how long one call can hold a thread | None |
| dedot never learned of an upgrade | Headers have no digest item for it | Open, with [`subsquid-dates-1970`](subsquid-dates-1970.md) | |
