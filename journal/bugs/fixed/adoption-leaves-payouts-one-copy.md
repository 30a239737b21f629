# `adoption-leaves-payouts-one-copy`: a keeper adopted only part of a run of payouts

**Found by** a tester of limits, at `6c21cfdf`, in the fix of [`lost-machine-leaves-one-copy`](lost-machine-leaves-one-copy.md). It was never released.

**How it showed.** A node accepted 3,000 transfers with no era behind a gap, and its machine was replaced. Its keeper later lost its data. Only 1,866 and 1,821 ran, in two runs.

**Cause.** N15.5 had a node adopt only 256 KiB of what has no era, so that it would not spread for ever.

**Fix.** The bound is gone. [The decision](../../decisions/node/adopting.md) says why.

**Test.** `KeptTest`.

**Cost.** What has no era and can never run may spread until the rooms bound it.
