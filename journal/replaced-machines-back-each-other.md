# `replaced-machines-back-each-other`: replaced machines that meet can seal beside their standbys (open in part)

**Found by** a tester of [terms](terms.md#replaced-machines-that-back-each-other), on real processes. What its first cure left was found by reading.

**How it showed.** Replaced machines met only each other. If they held two thirds of the keys, or over a third and had left at about the same round, their heartbeats kept each other sealing.

**Cause.** The spec's. A heartbeat backed a key whether or not its sender had read the blocks in which that sender was replaced (S4).

**Fix.** Short of a quorum, a backer's head must have the estimate and the ghost. And a key whose head is fenced says `untrusted` (S7).

**What failed.** `4bf0222b` also had a quorum's heads be F or live blocks. One of 900 simulated runs then halted for good (`bin/lab sim --pairs --seed 550905 --replay 878`). All had restarted, on two rival heads, and no key had enough backers to make the block that would settle it.

**What is left.** Until it gets the block with its standby's claim, a replaced machine still counts in a quorum of backers. It also counts for one that left in the round which finalized that claim, and heard none of that round.

**Cost.** A key with a standby's claim in its head resumes only once that is withdrawn. Six vectors named genesis as their backers' head, and now name F.

**Test.** `FailoverTest.butNotOnTheWordOfMembersThatHaveYetToReadItsChain`, `aKeyWhoseHeadHasItsStandbysClaimBacksNobody`, and three vectors. `norIfTheyAreAQuorum` is expected to fail.
