# Failed WebSocket upgrades hung a Kestrel's RPC

**Found by** the review that listed the bugs of `eb5758e0`.

**How it showed.** One client repeated an upgrade with an unknown version on eight connections. Other clients' calls timed out for minutes after it had left.

**The cause.** Each attempt added two handlers to the connection, and Netty kept the connection after refusing. So the work grew with the square of the attempts.

**The fix.** A refusal by HTTP status, 400 or above, now ends the connection. `HttpTurns` decodes nothing after one, and closes within 2 s, so that a client that is still sending can read why.

**The cost.** A client must connect again after a request that was too large. JSON-RPC errors have status 200, and close nothing.

**The test.** `HttpTurnsTest.nothingIsTakenAfterARefusal`.

**A second reader** read the fix, found no fault in it, and staged no new attack on it.
