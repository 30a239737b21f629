# `ordo-withheld-block-sheds-load`: a block that waited for votes made Ordo want no transactions

**Found by** reading, at `c66272a4`, after Kestrel's author had found the same in Kestrel.

**Cause.** An upgrade with no mark gets no verdict until it is backed (X2). Ordo took that block for one that it had yet to execute. Once the fork above it was over U ahead of the head, the node counted its imports as behind, and wanted only reports (N13).

**Fix.** Such a block does not count. That costs nothing.

**Test.** `sync.test.ts`, "a block that waits for backers is no sign that imports are behind".
