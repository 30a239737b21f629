# `stall-fills-disk`: the disk grew without limit in a stall

**How it showed.** With finality stopped and clients still paying, a node's folder grew with every block. By arithmetic full blocks fill the advised disk in ten hours, on every node at once.

**Cause.** Authors filled blocks at any height above F, and each valid block keeps its body and its state until F passes it.

**Fix.** Spec B7: a block that is more than 1,024 above F gets no transactions. By the same arithmetic a stall then takes about 11 GB, and 150 MB more each day for the empty blocks.

**Cost.** After 100 minutes of stall nothing more is included. Nodes keep what they have accepted, but a transaction with an expiry may expire. The rule binds only honest authors.

**Test.** `LongStallTest.anAuthorFillsNoBlockThatIsMoreThan1024AboveF`.

**Still open.** A second reader had one member seal a valid block on a losing fork for each of its slots in a stall. All are kept: `LongStallTest.aMembersValidBlocksOnLosingForksStayWithinTheBudget` is expected to fail.

## In Ordo

Ordo's authors follow the same rule of B7. The test is "an author more than 1,024 blocks above F takes no transactions" in `ordo/test/trust.test.ts`. Empty blocks, and faulty authors' blocks, still add to the disk.

Ordo takes no filled body more than 2,048 above F, unless it is backed or a valid justification is as high (F10).
It cannot drop a valid block, since it stores trie entries by hash and does not count who shares them. So once 64 bodies are off the head's chain, it takes no more that lead to nothing better than the head.
That costs a deep fork up to T before its bodies are asked for. The tests are in `ordo/test/stall.test.ts`.

**Still open in Ordo.** A faulty author can make a fork lead with headers whose bodies it never gives. Ordo then takes the filled block at its foot, and keeps it for good.
Refusing that would also refuse an honest fork, which looks the same until it is executed. The cure is to delete states, which needs counts in the store. The last test in that file is expected to fail.
