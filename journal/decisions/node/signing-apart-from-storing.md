# Signing has its own thread

## The problem

A review of `7cca5b06` read that RocksDB may put a writer to sleep, and that one thread both stored bodies and signed. So a vote could queue behind the body of any block, and no metric would say why.
Nobody had measured a stall.

## What was done

- `kestrel_database_stall_seconds_total` is RocksDB's own count of that sleep, for both databases. Timing our writes would have mixed it with syncs, and RocksDB's full statistics cost every call.
- The thread `sign` saves the rounds, logs and signs, and never writes to the database. `disk` keeps storing, forgetting and finalizing.

S3's order is unchanged. Its three syncs are all on `sign`, and `WriteSequencer` still has only one of saving, signing and finalizing outstanding. Saved rounds find a body that is not yet written in memory.

## What it gains, and what it does not

With `disk` stuck, a validator now prevotes and precommits the next block, where before it signed nothing (`DurabilityTest.votesDoNotWaitBehindABlockThatIsBeingStored`). No gain in latency was measured.

A stall of the database itself still delays votes in two ways:

1. `BlockImporter` writes a block and its state before the verdict, and a prevote needs the verdict.
2. The engine signs nothing while F is being made durable, since F9's later rules wait for the writes to be idle.

Both are changes to the order of the engine's work, and not of threads. The metric will say whether they are worth making.

## Not chosen

`no_slowdown` makes a stalled write fail at once. The writer must then hold the block and try again, which is the same wait in our own code.
