# `second-hot-program-differs`: a second program was miscompiled

**Found by** a tester of agreement, at `5d4a5efb`, on both conformance targets. Rank 1.

**How it showed.** Kestrel differed from Ordo in 12 of 12 calls, even without the intrinsic that was first suspected.

**Cause, fix, cost and test** are those of [`hot-program-gives-wrong-root`](../open/hot-program-gives-wrong-root.md).
