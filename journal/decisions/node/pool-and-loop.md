# One loop, and a pool that walks the chain

**Problem.** Consensus must never wait for a disk, a program or a client, yet a signature may leave only after three
ordered syncs, and a client must never hear of finality and then be told less.

**The loop.** One thread runs the engine and only hands out effects. All that must be durable goes through one disk
thread, so the order asked is the order written and the sync that saves the votes also covers the blocks that they
name. A pool of writers would need a dependency graph to get the same, for writes that queue on one device anyway.
Clients read an immutable view, which the loop replaces before any notice is sent. Any exception on a node thread
stops the node: after it nobody knows what was written, and a restart costs only time.

**The pool.** Three designs were considered; only the last was built, so these costs are estimates.

| After each block | Cost | Trouble |
|---|---|---|
| Validate everything again | A call for each of up to 65,536 transactions | Largest exactly when the chain is behind |
| Only remove what the block holds | None | A nonce gap filled by a transaction that we never saw stays open for good |
| Remove, then check each sender's first transaction if it is behind a gap or three blocks old; check all after a reorg or an upgrade | Near none while blocks drain the pool | More states to test |

The program never runs under the pool's lock, and an answer is used only if the head has not moved since. Without that
check, a transaction validated just before its predecessor was included would look as if it were behind a gap, and
miss a block: six seconds, on our main figure.

**Two things nearly missed.** Finalizing deletes the rival forks, and with them the only copy of the losing side's
transactions, so the pool is moved off those forks first, on the disk thread. And a returned transaction that the new
chain refuses may only be waiting for the transfer that funds it, so after a reorg refusals are retried for about three
blocks for each block undone.

**Module order.** The design had `codec` below `crypto`. A header is named by its hash, so `crypto` went first.
