# `withdrawals-over-http-lock-up`: hundreds of payments at once hang `PaymentClient` over HTTP (open)

**Found by** a tester of payments, at 4ade88f4.

**How it showed.** From another machine, 100 payments of one account took 1 s, and 150 took 64 s. Of 400, at most 3 were paid in 90 s. Over a WebSocket those took 1 s.

**Cause.** The client opens a connection for each call. Past its address's bound the node closes the oldest, which carry the lowest nonces. The rest wait behind that gap, and hold every place.

**A cure to try.** Keep a few connections, and send the calls in order.
