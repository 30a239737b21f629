# Recorded ClientHellos kept a Kestrel from finishing any handshake

**Found by** the review that listed the bugs of `eb5758e0`.

**How it showed.** Sixteen addresses of one subnet sent hellos for the curve P-521 for 20 s, and hung up. An honest peer was first greeted 119 s after they had left.

**The cause.** All handshakes, and the decoding of all large messages, waited in one queue with no bound, and were worked on even if the connection had closed. The caller chose the curve, and only single addresses had a rate.

**The fix.**

- Work for a closed connection is skipped.
- Strangers have a worker of their own, on which subnets get equal time. Dials and vetted peers' messages use another.
- Only X25519 and P-256 are taken, on the signer's port too (spec N1).
- A subnet may begin 200 handshakes a second, with a burst of 1,000.
- Nothing is read from a connection while a step of its handshake waits. TLS would have kept it all.

**The cost.** One more thread. A peer that offers neither group cannot connect; both clients offer X25519.

**The tests.** `InflowTest.subnetsTakeTurnsAtHandshakesAndThoseOfClosedConnectionsAreSkipped` and `nothingIsReadDuringAStepOfTheHandshake`; `TransportTest.aCallerCannotChooseACostlyKeyExchange`; and `bin/attack costly-hellos`.

**A second reader** read the fix, found no fault in it, and staged no new attack on it.

## In Ordo

After 14,608 such hellos an Ordo first greeted a newcomer 5.5 s later, on a busy machine. It charged only for handshakes that ended. It now takes only X25519 from callers, and gives handshakes their turns by subnet. The wait was then 0.1 s.
At first it charged a fixed price for each. After a second reader's attacks, [all that TLS does is timed](key-updates.md#in-ordo).
The test is in `ordo/test/tls.test.ts`. So is that of a twin: each stranger that was dropped cost a line of the log, with an address of its choosing. Now 100 a minute are logged, and only well-formed addresses.
