# `ordo-cuts-off-slow-reader`: a large answer could not be had over a slow link

**Found by** a tester of clients, at `2e2721c6`.

**How it showed.** Alone on an idle Ordo, a client at 512 kbit/s or 1 Mbit/s was cut off in the middle of one answer of 1.8 or 3 MB, in four of four tries. That breaks P174.

**Cause.** A client with 1 MiB unread had 10 s to read it all, and a millisecond more for each 500 bytes. It was then dropped, though no memory was short.

**Fix.** That time now only says who goes first when memory is short: when the clients' budget is spent, or late clients hold half of the room for waiting requests, and that one has some of it.
At first a full room was enough, and testers were cut off by another client's request of 9 MB (`large-request-cuts-off-slow-reader`).
A late client also goes once 1,024 new heads and moves of F wait for it, since each may keep a header or a justification alive.
At first that counted every notification, and a tester of the fix, at `c9554e80`, was cut off while watching 600 payments (`ordo-cuts-off-slow-watcher`).

**Tests.** The last three of `clients.test.ts`. Two tests of `rpc.test.ts` expected a client that never reads to be dropped by time alone. They now make memory short, and expect the same.

**Cost.** A client that never reads can hold its answer, and its connection, until the room is needed. One that follows the chain still goes if a single answer takes it over about 500 blocks to read.
