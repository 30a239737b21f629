# `ordo-chunks`: HTTP chunks of one byte ended an Ordo

**Found by** the review that listed the bugs of `eb5758e0`.

**How it showed.** One connection sent a body within the limit of 16 MiB, in chunks of one byte, and the process ran out of memory.

**Cause.** Each chunk was kept as a buffer of its own, and the clients' budget counted only the bytes. Parsing them was outside every share of the thread too, since Node parses as fast as bytes come.

**Fix.** Each piece of an unfinished request is charged 256 bytes, and each HTTP exchange its headers and 4 KiB. A WebSocket message may have 4,096 fragments.
The HTTP and WebSocket parsers now read through `intake.ts`, which gives them 4 KiB at a time, in the client's turn. So chunks, frames, pings and pipelined requests are paid for by their address, however they are cut.

**Cost.** Reading requests counts toward an address's share, and gives way to blocks and votes as answering does. The effect on throughput was not measured.

**Tests.** "a body in chunks of one byte is charged for each" in `ordo/test/rpc.test.ts`, and `bin/attack tiny-chunks`.

A second reader sent mixed and broken HTTP and WebSocket requests for 12 s, on connections that were half closed, reset or never read, and then pings without reading. The node kept finalizing and leaked no descriptor, and the pinger was dropped at 120 MiB of process memory.
