# `request-behind-h2c-offer`: Ordo loses a request that is pipelined behind an offer of HTTP/2 (open)

**Found by** a tester of RPC, once, at `5d4a5efb`. The test below repeats it.

**How it shows.** A client sends a request with `Upgrade: h2c`, and another before the first is answered. The second gets no answer. A client that waits to hear whether its offer was taken never meets this.

**Cause.** By its behaviour, Node's HTTP parser stops at the end of a request that offers an upgrade, and drops the rest of that read if the offer is not taken.

**Why it is left.** The server is not told where the parser stopped. Closing the connection after each offer would tell the client, but would cost a connection for each call of those that offer with every request, and never pipeline.

**Test.** `ordo/test/rpc.test.ts`, "a request that is sent along with an offer of HTTP/2 is answered", is expected to fail.
