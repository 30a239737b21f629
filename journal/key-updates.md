# TLS key updates stopped a Kestrel's votes

**How it showed.** One address sent 30 MiB of TLS 1.3 KeyUpdate records, of 27 bytes each, on 12 connections. Finality stood still for 21 to 44 s, and the node's memory grew by 500 MiB and more.

**The cause.** Each update derives keys on the network thread, below every budget. Each also asks for an answer, which waited in Netty, outside the count of buffers.

**The fix.** The time is now [charged to the sender](tiny-frames.md). That alone would leave the answers to pile up, so `Inflow` also counts the bytes of records that bring no data after the handshake.
It closes a caller at 512 of them, and a listener, which may send tickets, at 8,192. One more is allowed each second (spec N1). It counts bytes because one record can hold thousands of updates.

**The cost.** A TLS library that updates its keys more than twice a minute could not stay connected. The JDK does so once in 2^37 bytes.
A record is judged once it has been opened, so each connection can have one record's updates worked through, at its subnet's expense.

**The tests.** `TransportTest.aKeyUpdateIsTakenButARunOfThemEndsTheConnection`, and `bin/attack key-updates`.

## In Ordo

The same 30 MiB stopped an Ordo's finality for 6.2 s on a busy machine. It now closes a connection after 64 key updates or tickets, and one more a second, and with it the other callers of that subnet that have no place yet. Finality then stood still for 0.8 s, which is under a slot.
The test is in `ordo/test/tls.test.ts`.

This is not the whole kind. Node's TLS works through all that one read gives it, which we reckon at 40 ms, and outside every share. So attackers in hundreds of subnets could still take some seconds at once, and then each address is barred for a minute. Padding and records of one byte are not charged for either.
