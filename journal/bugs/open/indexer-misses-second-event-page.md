# `indexer-misses-second-event-page`: a full block of the fast preset stopped indexers

**Found by** a tester of the promises, at `5d4a5efb`.

**How it showed.** A block of 3,693 batches had over 2 MiB of events. Subsquid exited at it for good, and polkadot.js saw no outcome for its last 145 extrinsics.

**The cause.** Events beyond 2 MiB went to `System.MoreEvents`, which no stock client reads. No block of the full preset gets there, but the fast preset doubled the limits, and not the page.

**The fix.** A page is now as large as a stored value may be: 4 MiB, less room for the transaction that ends it. A running chain gets that with [version 4](../fixed/outbid-newcomer-locked-for-ever.md).
A genesis with higher limits than the fast preset's can still have a second page.

The case's blocks now have one page of 2,132 KiB, and Subsquid lists 24,000 of 24,000 transfers.

**Still open: `sidecar-blind-to-many-events`.** Sidecar still gives no outcome for those blocks. Its own copy of polkadot.js decodes no list of over 65,536 items, and they have about 74,000 events.
The program could stay below that only by leaving events out, or by admitting fewer transactions. We tried neither. `checks/clients/sidecar-events.test.ts` is expected to fail.

**What it cost.** The end of a very large block takes up to 2 MiB more of the program's memory.

**The test.** "a page of events ends with the transaction that takes it to 4,080 KiB", in `runtime/test/calls.test.ts`.
