# `stall-fills-disk`: the disk grew without limit in a stall

**How it showed.** With finality stopped and clients still paying, a node's folder grew with every block. By arithmetic full blocks fill the advised disk in ten hours, on every node at once.

**Cause.** Authors filled blocks at any height above F, and each valid block keeps its body and its state until F passes it.

**Fix.** Spec B7: a block that is more than 1,024 above F gets no transactions. By the same arithmetic a stall then takes about 11 GB, and 150 MB more each day for the empty blocks.

**Cost.** After 100 minutes of stall nothing more is included. Nodes keep what they have accepted, but a transaction with an expiry may expire. The rule binds only honest authors.

**Test.** `LongStallTest.anAuthorFillsNoBlockThatIsMoreThan1024AboveF`.

**Still open.** A second reader had one member seal a valid block on a losing fork for each of its slots in a stall. All are kept: `LongStallTest.aMembersValidBlocksOnLosingForksStayWithinTheBudget` is expected to fail.

## In Ordo

Ordo's authors follow the same rule of B7. The test is "an author more than 1,024 blocks above F takes no transactions" in `ordo/test/trust.test.ts`. Empty blocks, and faulty authors' blocks, still add to the disk.
