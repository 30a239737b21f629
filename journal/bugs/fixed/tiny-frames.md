# Frames of one byte stopped a Kestrel for minutes

**Found by** the review that listed the bugs of `eb5758e0`.

**How it showed.** One address with no key opened 240 connections, and sent 60 MiB in frames of one byte. The validator's votes stopped, and finality stood still for 150 s after the stranger had left.

**The cause.** After each unfinished frame the transport walked all its connections to add up their buffers. That was only the dearest case of a wider fault:
nothing was charged before a message was whole, and one thread reads for everyone.

**The fix.**

- `Buffers` keeps a running total.
- `Inflow` stands between each socket and its TLS, and passes on one record at a time. `ReadTime` times each, whatever made it slow, and charges it.
  A subnet of strangers gets a fifth of the thread, and all strangers two fifths. A vetted address gets half, and all of them nine tenths, from balances that strangers cannot touch. Each balance holds 250 ms.
- Whoever is in debt is not read until it is paid, and the one who has spent least goes first. What a closed connection left is dropped.
- The engine tells the transport when a caller has become vetted (`Effect.Vet`). A peer that was dialled is so from the start.

We time reads, and do not price them as the engine does messages, because a list of prices would miss the next cheap input, as it missed [key updates](key-updates.md).
A debt never closes a connection, since a slow machine or a pause of the JVM would then close honest ones.

**The cost.** Two readings of the clock for each record. One peer can no longer have the whole thread, even if it is idle.
A member that calls from an attacker's subnet waits with that subnet until its Hello has been read.

**The tests.** `InflowTest`, on a clock that only the test moves; `PricesTest.theTransportIsToldOfACallerThatProvesAMembersKeyAndOfNoOther`; and `bin/attack tiny-frames`.

**A second reader** read the fix, found no fault in it, and staged no new attack on it.

## In Ordo

Ordo already read frames in its strangers' share, and withstood this: finality stood still for 0.8 s, with slots of 1 s.
