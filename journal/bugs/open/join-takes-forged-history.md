# `join-takes-forged-history`: retired keys could lead a join onto their own chain

**Found by** the review that listed the bugs of `5d4a5efb`. The guides had called it a limit.

**How it showed.** With `--from-genesis` or `--allow-expired`, a join followed whichever peer showed the longest run of valid justifications. Keys whose stake is free can sign one.

**Cause.** Any peer's proof counted, even that of a stranger found by discovery.

**Fix.** [The block must now be final at a peer that the operator named](../fixed/join-adopts-bad-chain.md), whatever the flags. A stranger's forgery can stop a join, and never complete one.

**What no fix can do.** If the operator names the forger and gives no checkpoint in force, the join has only genesis and that peer. The true chain and the forged one both start there, and both carry every signature that the rules ask for, so it would see the same if their roles were swapped. That is why neither flag is a default, and the attack `forged-history` shows both sides.

**Cost.** A join fails while no named peer is up and caught up.

**Test.** `PeerComparisonTest.aChainThatNoNamedPeerHasFinalizedIsNeverJoined`.
