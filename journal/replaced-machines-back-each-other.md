# `replaced-machines-back-each-other`: replaced machines that meet can seal beside their standbys (open in part)

**Found by** a tester of [terms](terms.md#replaced-machines-that-back-each-other), on real processes. What its first cure left was found by reading.

**How it showed.** Replaced machines met only each other. If they held two thirds of the keys, or over a third and had left at about the same round, their heartbeats kept each other sealing.

**Cause.** The spec's. A heartbeat backed a key whether or not its sender had read the blocks in which that sender was replaced (S4).

**Fix.** Short of a quorum, a backer's head must have the estimate and the ghost. And a key whose head is fenced says `untrusted` (S7).

**What failed.** `4bf0222b` also had a quorum's heads be F or live blocks. One of 900 simulated runs then halted for good (`bin/lab sim --pairs --seed 550905 --replay 878`). All had restarted, on two rival heads, and no key had enough backers to make the block that would settle it.

**The second fix.** A quorum's backer must be in the node's own round, *or* have a head with the estimate and the ghost. Members that restart on rival heads are in one round, so they still count. A machine that left before it was replaced is neither.

**What is left,** and why no rule on these messages closes it. Over f machines are in one round, in which one of them, A, has precommitted a block with the claim of another's standby. The others have neither that block nor the round's prevotes, and only heartbeats pass between them.
To the others, that is an honest split in which nobody has precommitted: a heartbeat does not say what its key has voted, so they get the same bytes in both. In the split they must seal. It takes links that carry heartbeats and no votes for six slots, and two failovers.

**Cost.** A key with a standby's claim in its head resumes only once that is withdrawn. A member that is a round behind, and on another head, backs nobody until it has caught up with either. Six vectors now name F as their backers' head, and three put them in the node's round.

**Test.** In `FailoverTest`: `butNotOnTheWordOfMembersThatHaveYetToReadItsChain`, `aKeyWhoseHeadHasItsStandbysClaimBacksNobody` and `norIfTheyAreAQuorumThatLeftInEarlierRounds`. Four vectors.
The last of those tests replaces an expected failure whose backers were in the node's own round. That is the restart of all, in which the key must seal, and `aQuorumInItsOwnRoundBacksItFromAnyHead` now demands it.
`norOfOneThatLeftInTheVeryRoundWhichReplacedIt` is expected to fail. It has the inputs of `aSideWithMoreThanAThirdGoesOnSealing`.
