# Pipelined HTTP requests got each other's responses

**Found by** the review that listed the bugs of `eb5758e0`.

**How it showed.** A client sent a good payment and then a bad one on one connection, without waiting. The good one got the other's "Invalid Transaction", and was finalized.

**The cause.** A payment's answer is held until the journal has saved it, and the next request was begun meanwhile.
Every response that needs no worker could overtake as well: that to `OPTIONS`, a refused method, origin or size, `100 Continue`, and the upgrade to a WebSocket.

**The fix.** `HttpTurns` decodes one request at a time. The next waits as bytes until the last response has been written, whichever handler made it. Reading stops once 16 KiB wait.

**The cost.** A connection's pipelined payments now wait for one sync each. A batch, a WebSocket or more connections still share syncs.

**The tests.** `HttpTurnsTest`, and `bin/attack pipelined-posts`.

**A second reader** read the fix, found no fault in it, and staged no new attack on it.

## In Ordo

Ordo did not have this bug, since Node binds each response to its request. "pipelined requests are answered in their order" in `ordo/test/rpc.test.ts` now holds it to that.
