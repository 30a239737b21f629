# `long-stall-drops-payments`: a long stall used up an accepted payment's lifetime

**Found by** the check of the promises.

**How it showed.** After a stall of 9,400 blocks, the checker of the promises saw Ordo tell an accepted payment "dropped" before any block could have held it. A unit test showed the same in Kestrel.

**Cause.** R5 counted every finalized block towards the 8,192 of a lifetime. A stall's blocks are empty, and are finalized in steps once it ends.

**Fix.** A block counts only if F is then at most 64 blocks below the head, and at most 64 slots old. The second is for a node that fetches the stall's chain after a cut, whose head is F. Ordo also begins the lifetime again.

**Cost.** While finality lags by more than that, or the node's clock is that far ahead, transactions that never run hold their room. A payment with an era still expires in a stall, and is told "invalid".

**Test.** `KeptTest.aStallsBlocksUseUpNoLifetimeThoughTheyAreFinalizedOneByOne` and `neitherDoOldBlocksThatAreFetchedAfterACut`.

## In Ordo

The tests are "the blocks of a long stall age nothing" and "old blocks that a node fetches after a cut age nothing" in `ordo/test/accepted.test.ts`.

**A later tester** stalled real nodes for 9,000 blocks, and the payments that a Kestrel and an Ordo had accepted were both finalized. That Kestrel finalized the stall in some 30 rounds, so only its unit tests show the case of one block at a time.

**A later tester** also stalled real nodes for 10,600 blocks, with a payment behind a gap on each client as well. None was dropped, and all were finalized once the gaps were filled.

**A later tester** read Ordo's fix, and found no way in which it lets a payment go sooner than before. No long stall was run for this.
