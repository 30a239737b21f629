# `adoption-leaves-payouts-one-copy`: a long run of payouts with no era is adopted only in part (open)

**Found by** a tester of the mend of [`lost-machine-leaves-one-copy`](../fixed/lost-machine-leaves-one-copy.md), at `6c21cfdf`.

**How it showed.** A Kestrel accepted 3,000 transfers with no era, behind a gap, and its machine was replaced. Thirty blocks later its keeper lost its data. Only about 1,850 ran, and an accepted nonce was given out again, in 2 runs of 2. With an era all ran. The one run with Ordos passed, which was not traced.

**Cause.** N15.5 adopts 256 KiB of what has no era, [so that copies cannot multiply for ever](../../decisions/node/adopting.md). One address may have 14,336 accepted behind gaps.

**A cure to try.** Bound how often a transaction is handed on, or give each absent name the room that it had.
