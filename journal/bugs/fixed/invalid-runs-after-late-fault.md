# `invalid-runs-after-late-fault`: a payment that was called invalid ran

**Found by** a tester of [the mend for substitutes](invalid-payment-runs-after-substitute.md), at `0c0c1de4`, on real nodes. Rank 1.

**How it showed.** A program took a payment, and from a later block on refused everything. Both clients ended its watch with `invalid`. After a substitute Kestrel's was finalized, and Ordo's did not run: 2 of 2 runs each.

**Cause.** R5 took a refusal for `era` or `signature`, by the program that took the transaction, as proof that its era began on a block that lost.

**Fix.** "Dead" had three clauses, and two of them took a program's refusal for a fact. It now has one: F is outside the payment's era. Either F has passed its last block, or F's chain has another block where its era began.
The node reads that place from the transaction's own bytes (X7), when the program passes its signature. A refusal only sets a payment aside, for as long as it lasts.

| Not chosen | Why |
|---|---|
| Dead if the head that took it has lost | A payment born on a final block and taken on a lost head is sound, and a late fault would kill it |
| Dead only at its last block | After every lost fork, wallets would get no nonce for a whole era |
| Letting go after 8,192 blocks of refusal | That was the old rule. It lost the payment, and freed its nonce |
| Taking a refused payment's last block from its phase | That was the first draft. Ordo's writer showed that one born just above the head would die a block later. It gets the head's number plus its period |

**Cost.** A refused payment with no era is kept until its nonce is used. The birth block is not saved, so a payment whose fork loses while its node is down dies only at its last block. No format or message changed.

**Test.** The first three of `SetAsideTest`, and `itRunsIfTheSameProgramAllowsItAgain`.
