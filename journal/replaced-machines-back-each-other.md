# `replaced-machines-back-each-other`: replaced machines that met could seal beside their standbys

**Found by** a tester of [terms](terms.md#replaced-machines-that-back-each-other), on real processes. What its first cure left was found by reading.

**How it showed.** Replaced machines met only each other. If they held two thirds of the keys, or over a third and had left at about the same round, their heartbeats kept each other sealing.

**Cause.** The spec's. A heartbeat backed a key whether or not its sender had read the blocks in which that sender was replaced (S4).

**Fix.** A backer's head must be F or a live block. Short of a quorum, it must also have the estimate and the ghost. And a key whose head is fenced says `untrusted` (S7). So a machine backs nobody who has finalized or precommitted its standby's claim.

**What is left,** by reading. A machine that left in the very round which finalized another's replacement, and heard none of that round, can still be backed by it until either gets the block.

**Cost.** A member backs nobody until it has caught up with their F. A key with a standby's claim in its head resumes only once that is withdrawn. Nine vectors named genesis as their backers' head, and now name F.

**Test.** `FailoverTest.butNotOnTheWordOfMembersThatHaveYetToReadItsChain` and the test after it, and three vectors of S4 and S7.
