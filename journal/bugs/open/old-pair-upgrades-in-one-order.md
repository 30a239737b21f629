# `old-pair-upgrades-in-one-order`: a pair of `25bae47e` cannot be upgraded in any order (open)

**Found by** the review of eased tests at `5d4a5efb`. The scenarios' `swap` had come to try only the guide's order, for every release.

**What was done.** `swap` again takes a pair's three processes in any order, and each node must vote after its own turn and after its signer's. Only the scenario of `25bae47e` asks for the guide's order.

**Why that one is left.** Its nodes make and read no claims. A later signer that served them could sign beside a standby, and a later node cannot have a claim made by its signer. They would need the rules that [were deleted](../../decisions/signing/deleting-the-waits.md) for letting a key sign twice.
Another order is safe, but leaves the keys silent until all three are done.

**Test.** `PairSignerTest.aNodeFromBeforeClaimsIsUnderstood` is expected to fail.
