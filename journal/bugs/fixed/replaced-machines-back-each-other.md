# `replaced-machines-back-each-other`: replaced machines that meet sealed beside their standbys

**Found by** a tester of [terms](../../decisions/signing/terms.md#replaced-machines-that-back-each-other), on real processes. What its first cure left was found by reading.

**How it showed.** Replaced machines met only each other. If they held two thirds of the keys, or over a third and had left at about the same round, their heartbeats kept each other sealing.

**Cause.** The spec's. A heartbeat backed a key whether or not its sender had read the blocks in which that sender was replaced (S4).

**Fix.** Short of a quorum, a backer's head must have the estimate and the ghost. And a key whose head is fenced says `untrusted` (S7).

**What failed.** `4bf0222b` also had a quorum's heads be F or live blocks. One of 900 simulated runs then halted for good (`bin/lab sim --pairs --seed 550905 --replay 878`). All had restarted, on two rival heads, and no key had enough backers to make the block that would settle it.

**The second fix.** A quorum's backer must be in the node's own round, *or* have a head with the estimate and the ghost. Members that restart on rival heads are in one round, so they still count. A machine that left before it was replaced is neither.

**Cost.** A key with a standby's claim in its head resumes only once that is withdrawn. A member that is a round behind, and on another head, backs nobody until it has caught up with either. Six vectors now name F as their backers' head, and three put them in the node's round.

**Test.** In `FailoverTest`: `butNotOnTheWordOfMembersThatHaveYetToReadItsChain`, `aKeyWhoseHeadHasItsStandbysClaimBacksNobody` and `norIfTheyAreAQuorumThatLeftInEarlierRounds`. Four vectors.
The last of those tests replaces an expected failure whose backers were in the node's own round. That is the restart of all, in which the key must seal, and `aQuorumInItsOwnRoundBacksItFromAnyHead` now demands it.

## In the very round

Over f machines are in one round, in which one of them, A, has precommitted a block with the claim of another's standby. The others have neither that block nor the round's prevotes.

**A proof that was wrong.** We argued that the others get the same bytes as in an honest split, since a heartbeat does not say what its key has voted. That binds only a rule for the receiver: A knows, and can say.
We also thought that it took two failovers. One is enough if t machines hear each other, since a quorum's heads need not be known. Nor need the links be odd for long: a key may seal in the moment between the heartbeats and the fetched header.

**Fix.** A key that has precommitted a block above F names it in its heartbeats, once those can back a seal past the lease (S7.1). Such a heartbeat counts towards a quorum only if the node has that block, and finds no foreign claim in it. Among fewer it counts only if the block is at or below the ghost, which every backer must have read (S4).
A key whose ghost is fenced now says `untrusted` too. [The spec](../../../spec/safety.md) has the argument.

| Other cure, by argument | Why not |
|---|---|
| Demand that every backer's head is known | It halted a run, as above. And A's head can move to a fork without that block |
| Name the precommit in place of the head | A restarted key resumes only on heartbeats that name a fresh head |
| A new field or standing | A node of `5d4a5efb` would not decode it |

The value keeps the process's run where a claim has it, so its echo still makes a block fresh.

**Cost.** Until its round ends, such a key carries no claim and nothing for peers. A side of a split that has lost the prevotes behind one member's precommit cannot count that member.
A member of an earlier version names nothing, so the bug lasts while one runs. A stranger can also have that member carry a false commitment, and it then backs only nodes of its own version.

**What is left.** A pair's node does not check commitments in its partner's draft, since with no peers it may never get the block. So the pair's drafter must be sound.

**Test.** `CommitmentsTest`, which passes the heartbeats of real engines between them, and six vectors. It replaces the expected failure `norOfOneThatLeftInTheVeryRoundWhichReplacedIt`, whose scripted backer had precommitted nothing, and so was the honest split. It was not staged on real processes.
