# `stall-fills-disk`: the disk grew without limit in a stall

**Found by** the review that listed the bugs of `eb5758e0`.

**How it showed.** With finality stopped and clients still paying, a node's folder grew with every block. By arithmetic full blocks fill the advised disk in ten hours, on every node at once.

**Cause.** Authors filled blocks at any height above F, and each valid block keeps its body and its state until F passes it.

**Fix.** Spec B7: a block that is more than 1,024 above F gets no transactions. By the same arithmetic a stall then takes about 11 GB, and 150 MB more each day for the empty blocks.

**Cost.** After 100 minutes of stall nothing more is included. Nodes keep what they have accepted, but a transaction with an expiry may expire. The rule binds only honest authors.

**Test.** `LongStallTest.anAuthorFillsNoBlockThatIsMoreThan1024AboveF`.

**Faulty authors.** A second reader had one member seal a valid block on a losing fork for each of its slots, and all were kept. It could as well have filled its blocks on the head, which B7 does not forbid. F10 now bounds both:

- Valid blocks that are off the head's chain, lead to nothing better than the head, and that no vote needs, have a budget. Past 128 with transactions, each author keeps an equal share of 64, and the rest go with their states.
- A body with transactions is not fetched if its block is more than 2,048 above the highest that is known to be final. Honest authors build beside such a block.

A dropped block may come again at once. So a block is executed only after the deletions that were ordered before it.

That costs a second execution if a dropped fork wins after all. Blocks that are on disk at a start are kept until finality passes them, so each restart in a stall can add one budget.
The tests are four more of `LongStallTest`, and `StoreTest.aForgottenForkLosesItsBlocksAndStatesAndNoOtherDoes`. No real node was run through such a stall.

**A later tester** took real nodes of both clients through a stall of over 2,200 blocks: two payments that were accepted past block 1,024 waited, and were final 5 s after the missing node was started. No author was faulty, and the disk was not measured.

## In Ordo

Ordo's authors follow the same rule of B7. The test is "an author more than 1,024 blocks above F takes no transactions" in `ordo/test/trust.test.ts`. Empty blocks, and faulty authors' blocks, still add to the disk.

Ordo takes no filled body more than 2,048 above F, unless it is backed or a valid justification is as high (F10).
It cannot drop a valid block, since it stores trie entries by hash and does not count who shares them. So once 64 bodies are off the head's chain, it takes no more that lead to nothing better than the head.
That costs a deep fork up to T before its bodies are asked for. The tests are in `ordo/test/stall.test.ts`.

**Still open in Ordo.** A faulty author can make a fork lead with headers whose bodies it never gives. Ordo then takes the filled block at its foot, and keeps it for good.
Refusing that would also refuse an honest fork, which looks the same until it is executed. The cure is to delete states, which needs counts in the store. The last test in that file is expected to fail.

**A later tester** had real Ordo nodes catch up over 2,300 blocks with payments, and leave a fork of over 160, to see whether the new limits keep out honest bodies. They did not. No faulty author was staged.
