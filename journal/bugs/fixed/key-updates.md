# TLS key updates stopped a Kestrel's votes

**Found by** the review that listed the bugs of `eb5758e0`.

**How it showed.** One address sent 30 MiB of TLS 1.3 KeyUpdate records, of 27 bytes each, on 12 connections. Finality stood still for 21 to 44 s, and the node's memory grew by 500 MiB and more.

**The cause.** Each update derives keys on the network thread, below every budget. Each also asks for an answer, which waited in Netty, outside the count of buffers.

**The fix.** The time is now [charged to the sender](tiny-frames.md). That alone would leave the answers to pile up, so `Inflow` also counts the bytes of records that bring no data after the handshake.
It closes a caller at 512 of them, and a listener, which may send tickets, at 8,192. One more is allowed each second (spec N1). It counts bytes because one record can hold thousands of updates.

**The cost.** A TLS library that updates its keys more than twice a minute could not stay connected. The JDK does so once in 2^37 bytes.
A record is judged once it has been opened, so each connection can have one record's updates worked through, at its subnet's expense.

**The tests.** `TransportTest.aKeyUpdateIsTakenButARunOfThemEndsTheConnection`, and `bin/attack key-updates`.

**A second reader** packed 3,276 updates into each record, and sent them from 1, 32 and 200 subnets. Every vote was on time, but from 32 on [callers were kept out](packed-key-updates.md) until the attacker left. That is mended too.

## In Ordo

The same 30 MiB stopped an Ordo's finality for 6.2 s on a busy machine. It now closes a connection after 64 key updates or tickets, and one more a second.

That was not the whole kind, since Node's TLS works through all that one read gives it, outside every share. A second reader staged what was left, on a busy machine. 100 callers in as many subnets, with one read of key updates each, stopped the node for 6.4 s.
30 callers that sent a frame in records of one byte stopped it for 5.2 s, and broke no rule.

So TLS now reads through `intake.ts`, as the RPC parsers do: 4 KiB at a time, in a turn of the sender's, which for a stranger is its subnet's. That holds for dialled connections too. Handshakes, padding and records are timed, whatever they hold.
The longest wait for an RPC answer under those two attacks was then 15 and 23 ms.

**The cost.** Decrypting counts toward the peers' shares, and every byte passes through JavaScript once more. The effect on throughput was not measured. A caller has 5 s for its handshake, and more while its bytes wait for their turn.

The tests are in `ordo/test/tls.test.ts`. "TLS works through little more of them than it takes to drop their sender" counted 2,000 before. Records of one byte have no test of their own.
