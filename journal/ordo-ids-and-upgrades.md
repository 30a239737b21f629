# `ordo-ids-and-upgrades`: Ordo rounded 64-bit request ids, and refused an offer of HTTP/2

**How it showed.** A tester of the client libraries sent the id 9007199254740993, and the answer had ...992. The same tester got 405 for a POST that offered `Upgrade: h2c`, as `curl --http2` and Java's client do.

**Cause.** JavaScript parses every number to a double. And Node gives every offer to upgrade to the WebSocket server.

**Fix.** The digits of a long whole id are kept beside it, and repeated. An offer of anything but a WebSocket is ignored.

**Cost.** One more pass over each request's text. An id with a fraction or an exponent is still rounded.

**Test.** "an id of 64 bits comes back as it was sent" and "an offer to upgrade to HTTP/2 is ignored" in `ordo/test/rpc.test.ts`.
