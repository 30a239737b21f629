# `client-stays-on-cut-off-node-behind-balancer`: a shop stayed on a cut-off node behind its balancer

**Found by** a tester of clients, at `4ade88f4`, on real processes.

**How it showed.** For 90 s it got only 4005 and 1016 on one WebSocket, while a new client paid at once.

**Cause.** A connection ended only if it was silent, and a refusal counted as heard.

**Fix.** A connection that has brought only refusals for `patienceMillis` is closed. In the case the shop went on after 5 s.

**Cost.** In a long overload a client connects anew that often.

**Test.** In `light/test/payment-client.test.ts`: "a connection that only refuses is given up".
