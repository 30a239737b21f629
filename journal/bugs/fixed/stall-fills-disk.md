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

**A later tester** staged a faulty author against a real Kestrel, and found [`bare-headers-keep-forks`](bare-headers-keep-forks.md). A fork whose foot it had dropped was taken back within two seconds when it won, in two runs.

## In Ordo

Ordo's authors follow the same rule of B7. The test is "an author more than 1,024 blocks above F takes no transactions" in `ordo/test/trust.test.ts`. Empty blocks, and faulty authors' blocks, still add to the disk.

Ordo takes no filled body more than 2,048 above F, unless it is backed or a valid justification is as high (F10).
Once 64 bodies are off the head's chain, it takes no more that lead to nothing better than the head. That costs a deep fork up to T before its bodies are asked for.

That was not enough: a faulty author could make a fork lead with headers whose bodies it never gave, and Ordo kept the filled block at its foot for good. So it now drops valid blocks too:

- It stores trie entries by hash, and states share them. Once 32 blocks have lost, it counts for each new entry how many blocks brought it, and deletes it with the last. The blocks that it executed before stay for good, as do those on disk at a start.
- Past 64 such blocks that have lost, it drops the oldest tip of the author that has most. A fork is spared only if an author's best block is on it (F10), so each faulty key can keep one fork, and not one for every few headers.
- A body that waits above a missing or rejected one counts toward the budget for live headers, so fewer than 2,048 are kept.

With the budget set to nothing, real nodes contested their own keys: a block of their own that was dropped and came back looked like a twin's (S6.3). A node now remembers those.

**Cost.** While it counts, each entry takes two more reads and a write, and leaves about 60 bytes more if its block stays. A client that is still reading a dropped state gets an error, and a subscriber's connection is closed.
The tests are in `ordo/test/stall.test.ts` and `ordo/test/losers.test.ts`, which executes real blocks and compares the entries on disk with those of the states that are kept.

**A later tester** had real Ordo nodes catch up over 2,300 blocks with payments, and leave a fork of over 160, to see whether the limits on bodies keep out honest bodies. They did not. No faulty author was staged.

**A later tester** staged a faulty author against a real Ordo, and had a dropped fork win. The node fetched a dropped block of its own again, contested its key, and finality stayed stopped even after a restart.
Once that was mended, two such runs finalized the fork and every accepted payment, and after a kill each finalized state equalled another node's. The disk was not measured.
