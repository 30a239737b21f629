# A large answer is made once, and written in slices

**Problem.** With 500 indexers fetching each block, everyone else's reads waited for hundreds of milliseconds. All requests shared one queue, each fetch encoded the
block again, and one thread did all the writing, with a system call for each answer. A client with 16 MiB unread was dropped, though it was only slow.

**Choice.** Four changes, [measured together](earlier-import-results.md#serving-500-indexers) and not one by one:

- **Encode once.** Blocks and large values are kept as JSON, and each client gets its own envelope around the same bytes. The cache goes by recency alone, since the block that
  everyone is about to ask for has never been asked for.
- **Write in slices.** Netty copies a whole answer out of the heap when it is queued, which for 500 clients is 700 MB a block. So answers wait on our side, and an I/O thread
  writes at most 256 KiB of them between two looks at its sockets.
- **Take turns.** A connection has the workers for half a millisecond at a time, and its answers share a write. Connections whose answers are large get half of the workers at most.
- **Wait, do not drop.** A connection's requests wait while it has 256 KiB unread. If all clients' large answers together pass 64 MiB, a new one is thrown away and made again later.

**Not tried:** sharing one buffer outside the heap, which would save the last copy. It must be freed by counting its readers, or else whenever the collector gets to it,
and a client that walks through old blocks would decide how much of it there is.

**What more threads broke.** Places were given out on each connection's own thread, so of eight idle sockets the one displaced was no longer the first to come.
A test caught it, and the listener's thread now gives them out.

**Left.** A few clients that ask for different large answers and never read can fill the 64 MiB, and delay others' large answers by 5 s at a time. Small answers do not wait for that.
