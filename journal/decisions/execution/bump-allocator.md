# The allocator is one number

The host must put a call's input, and each value that it reads, somewhere in the program's memory. Where it puts
them is consensus: a program can hash a pointer, and growing memory costs fuel and can abort. "Allocator growth" is one of
the known ways in which two clients part after millions of transactions.

| Option | Against it |
|---|---|
| Free lists by size class, as in Polkadot's host | Its headers live in the program's memory, so the spec must say what happens when a program overwrites one, frees twice or frees what it never had |
| The program exports its own allocator | A host function would call back into the program, in the middle of being charged |
| **Round up, add, and grow if need be** | Memory is never reused within a call |

Only the last was built. It is three sentences in the spec (P11) and six lines in Kestrel. Never freeing costs little,
because every call has a fresh instance, and the longest-lived, end, is linear in its input.

One price was wrong at first. An added page cost 8,000, the same as an initial one, and was raised to 32,000 before
any chain ran; [fuel prices](fuel-prices.md) has the figures.

Kestrel reuses each thread's memory and zeroes a page when it becomes visible, so the danger is now a stale byte and
not a stale allocator. `ProgramTest` dirties a grown memory and then reads it from the next call on the same thread.
