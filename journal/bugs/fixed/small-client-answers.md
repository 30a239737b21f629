# `small-client-answers`: five lesser faults in what clients are told

**Found by** a tester of the clients and connectors. Rank 3, but for the first, which is of rank 2.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A restarted Kestrel answered a payment that it had just finalized with 1010 `era` or 4005. A wallet that followed the guide paid again | The pool's memory of recent blocks starts empty | Before it refuses, the node searches its index. That costs about six reads | `SendingAgainTest.aFinalizedPaymentIsStillKnownAfterARestart`, which failed without it |
| Kestrel refused a call that named over 1,000 keys, and Ordo did not | The spec was silent | No code changed. R1 and the guide now give the limit, which bounds how long one call can hold a thread | None |
| Ordo rounded a request's id above 2^53 | JavaScript parses every number to a double | The digits of a long whole id are kept beside it, at the cost of one more pass over the request. One with a fraction or an exponent is still rounded | "an id of 64 bits comes back as it was sent" in `ordo/test/rpc.test.ts`, which failed without it |
| Ordo answered 405 to a POST that offered `Upgrade: h2c` | Node gives every such offer to the WebSocket server | An offer of anything but a WebSocket is ignored | "an offer to upgrade to HTTP/2 is ignored", which failed without it |
| dedot never learned of an upgrade | Headers had no digest item for it | They have one: see [`subsquid-dates-1970`](subsquid-dates-1970.md) | There |

**A later tester** ran the first script again on real processes. Both clients knew a finalized payment after two kills, kept an id of 64 bits and ignored an offer of HTTP/2; dedot still missed the upgrade.
