# `batch-all-stops-indexer`: one `batchAll` stops Subsquid for good (open)

**Found by** the last check of 0.3.0, at `afa24df7c`. The case for [full blocks](indexer-stuck-at-full-blocks.md) had run on version 1 of the program until then.

**How it shows.** A processor that asks for extrinsics, as the guide's did in 0.2.0, exits with "missing required event" at the first block that has a successful `utility.batchAll`, and again at each restart. Anybody can send one.
It needs version 6 of the program, so an indexer that works today stops after that upgrade.

**Cause.** If the metadata has `Utility.ItemCompleted`, Subsquid demands one for each call of `batch_all` too. Version 6 added that event for `batch` and `forceBatch`, and [its `batchAll` gives none](../../../runtime/WRAPPERS.md#batches).
The same two transfers in a `batch` are indexed. So is the `batchAll`, by a processor that asks for events without their extrinsics. The guide's now does that, and reads fees from `TransactionFeePaid`.

**The cure** is a program whose `batchAll` gives those events: drop its exception in `runtime/assembly/batches.ts`, and in the model's `checks/history/ledger/wrappers.ts`. That changes roots, vectors and the bytes of events in a full block, and it was found too late for that. Blocks that were made before it would still stop the processor.

**Test.** `checks/bugs/cases/batch-all-stops-indexer.ts` is expected to fail.
