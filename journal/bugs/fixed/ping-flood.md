# One address took a Kestrel's RPC threads with pings

**Found by** looking for the twins of [tiny-frames](tiny-frames.md). It is of rank 2: it hangs RPC, and leaves consensus alone.

**How it showed.** One address sent WebSocket pings on 120 connections. Another address's call timed out after 30 s. HTTP chunks and WebSocket fragments of one byte made it wait 8 and 5 s, and still 3 and 2 s well after the attacker had left.

**The cause.** Addresses shared the workers, but not the threads that read sockets. Those decoded up to a megabyte from each connection in turn, and none of these inputs ever reaches a worker.

**The fix.** `Intake` stops reading when something comes, and hands it to the decoders 4 KiB at a time. Addresses get equal time for that, by the same `FairWorkers` that shares the workers.

The longest wait under any of the three is now 0.2 s, and 30 ms once the attacker has left.

**The cost.** Each read waits for a turn of its thread's loop.

**The test.** `IntakeTest`.

**A second reader** read the fix, found no fault in it, and staged no new attack on it.
