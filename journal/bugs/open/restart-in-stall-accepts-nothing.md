# `restart-in-stall-accepts-nothing`: a node that restarts in a stall takes no payment (open)

**Found by** reading S9. Rank 2.

**How it shows.** Until finality moves again, it answers 4001 for submissions, and for every question about the head.

**Cause.** A node is caught up only once it has finalized a fresh block.

**Why it is left.** A node on an old disk, among peers that are as far behind or that lie, sees just what this one sees: an old F, and nothing newer. Only a fresh quorum tells them apart, and a stall is the lack of one.
Answering would give old balances, and nonces that are used. So it waits, and says why. It still offers what it had kept, and nodes that have not restarted still accept. Nothing can be finalized meanwhile in any case.

**Test.** `DurabilityTest.aNodeThatRestartsInAStallAcceptsAPayment` is expected to fail.
