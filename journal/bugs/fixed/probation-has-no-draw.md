# `probation-has-no-draw`: new code was tried on a block that no honest author makes

**Found by** a tester of the fix of [`bad-upgrade`](../open/bad-upgrade.md), on real nodes of both clients. Rank 3.

**How it showed.** On a chain with elections, code whose `begin` aborts on a draw was enacted, and no block followed. Code that needs a draw was cancelled.

**Cause.** The empty child of X2.1 had no draw.

**Fix.** It gets one of zeros if the parent has a seed. The block's own draw would let its author choose.

**Cost.** A rule of execution changed (X2.1), so all nodes of a chain need it before its next upgrade.

**Test.** The vectors "X2.1 after a seed, begin has a draw of zeros" and "X2.1 code that needs a draw passes after a seed", in `spec/vectors/chains.jsonl`.
