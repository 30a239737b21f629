# `request-behind-h2c-offer`: Ordo lost a request that was pipelined behind an offer of HTTP/2

**Found by** a tester of RPC, once, at `5d4a5efb`.

**How it showed.** A client sent a request with `Upgrade: h2c`, and another before the first was answered. The second got no answer.

**Cause.** Node's HTTP parser stops at the end of a request that offers an upgrade. If the offer is not taken, Node's server drops the rest of that read.

**Fix.** The parser says how many bytes it took, so Ordo gives it the rest again (`rpc/upgrades.ts`).

**Not chosen.** Closing the connection after each offer would cost a connection for each call of those that offer with every request. Cutting the bytes where a request ends would take a second parser.

**Cost.** It rests on a connection's `parser`, which Node does not document. The test fails if that changes.

**Test.** `ordo/test/rpc.test.ts`, "requests that are sent along with offers of HTTP/2 are answered, in order".
