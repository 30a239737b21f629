# `block-written-late`: a kill could take a block that an Ordo had shown as its head

**Found by** runs of real nodes; who made them was not recorded.

Rank 2, and seen only in Ordo.

**How it showed.** A cut-off Ordo was given finalized blocks without their justifications, and killed at once. The others then lost their chains, and finality halted, in three runs of three. With 300 ms before the kill it never did.

**Cause.** Writes to the chain database wait up to 50 ms for their neighbours, and only finalizing waited for them. So the node could call a block valid, and name it as its head, while it was only in memory.

**Fix.** The body, with the record by which a start finds it, is written while the block is executed. The block counts as valid only once both are done (spec F11).
The state still follows later, since it can be computed again.

**Cost.** Up to one more sync a block, beside its execution. Bodies that are fetched together share one.

**What it does not cover.** A kill before the node has taken the block as valid loses it, as it must. A node's own new block is still written up to 50 ms after it is sent, but it cannot be final before its voters have saved it (S3.2).

**Test.** "a block above F is the head only once a kill cannot lose it" in `ordo/test/durable.test.ts`.

**A later tester** killed a real Ordo 19 times just as it named a new head in a stall, and restarted it while the other nodes were paused. It had that head each time.
