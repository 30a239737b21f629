# `same-nonce-pays-twice`: the guide's search missed an earlier rival

**Found by** a tester of the fix of [`refused-for-funds-pays-twice`](refused-for-funds-pays-twice.md), on real nodes of both clients. Rank 2.

**How it showed.** A wallet signed a second payment with the same nonce, as the guide said. The first ran, the second was `stale` and in no block, and the wallet signed a third.

**Cause.** The guide said to look up one payment, though it now had the wallet sign several.

**Fix.** It says to look up every payment of that nonce, and what 1014 means. The tester's control, which does so, paid once.

**Cost.** A wallet must remember each payment that it signs with one nonce.

**Test.** "a wallet that follows the guide pays once, though it was short of funds" in `checks/bugs/cases/pays-twice.ts`, on real nodes. Its wallet follows this advice only while the guide has it, and pays twice without it.
