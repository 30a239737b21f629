# `invalid-runs-after-late-fault`: a payment that was called invalid ran (open)

**Found by** a tester of [the mend for substitutes](invalid-payment-runs-after-substitute.md), at `0c0c1de4`, on real nodes. Rank 1.

**How it showed.** A program took a payment, and from a later block on refused everything. Both clients ended its watch with `invalid`. After a substitute Kestrel's was finalized, and Ordo's did not run: 2 of 2 runs each.

**Cause.** R5 takes a refusal for `era` or `signature`, by the program that took the transaction, as proof that its era began on a block that lost.

**A cure, untried.** Call it dead only if it has a last block, and the head at which the node took it is not on F's chain. Otherwise set it aside.
