# `lost-block-witness-is-short`: a report's witness lacked what the mended execution reads

**Found by** a tester of `d4198764`, the first mend of [`divergence-outlasts-lost-block`](../open/divergence-outlasts-lost-block.md). This file was written later, from the history.

**How it showed.** A diverged node that had lost the rejected block was given a substitute, and stayed stopped, in two runs of two.

**Cause.** A witness holds what the failed execution read (X8). The substitute read more.

**Fix.** The second in that bug's file.

**Test.** `TrustTest.soDoesOneWhoseWitnessLacksWhatTheMendedExecutionReads`.
