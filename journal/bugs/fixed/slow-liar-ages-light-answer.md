# `slow-liar-ages-light-answer`: a slow node got an old balance believed

**Found by** a tester of the light clients, at `5d4a5efb`, on real processes. Rank 1.

**How it showed.** With a limit of 60 s, both light clients gave a spent balance from a block that was 95 to 100 s old.

**Cause.** The block's age was judged once, before the reads, and L3 did not say when.

**Fix.** It is judged again just before the answer, and the next node is asked if it fails. A payment's outcome is final, so it does not age.

**Cost.** On a link that is slower than the limit, there is no answer.

**Test.** `light-misled.test.ts`.
