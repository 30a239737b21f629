# `lone-node-held-back`: the signer's guard against a liar can stop a sound node that is alone

**Found by** a tester of the fix of [`liar-locks-the-key`](../fixed/liar-locks-the-key.md), which brought both cases in.

**How it showed.** With one node of a pair away, the key signed nothing:

1. if the other had joined across a change of set. The alarm names G12, but restarting the signer no longer frees it, since the set is saved;
2. if the log was lost, and the signer's clock was over 16 slots slow. No alarm said why.

**Cause.** A node that is alone must prove its round from the last set that the signer knows, and its F must not be far past the signer's clock (G12). A sound node that cannot looks just like a liar.

**What we did first.** The second case now raises the alarm after 8 slots, and that names the clock. So does a lost log whose node cannot prove its round.
The test is `PairSignerTest.aLostLogThatALoneNodeCannotBringBackRaisesTheAlarm`.

We kept both rules, because the old bug was worse. It let a liar bar a key for an epoch or for ever, and no operator could undo that.
These halts are reported, sign nothing wrong, and end when the partner is back or with `signer --choose`. The second also ends when the clock is set right.

**Cost.** The alarm costs nothing. The halts are the cost of the fix of `liar-locks-the-key`.

## The cure

We had written that the first halt has no cure in the signer alone, because a joined node holds nothing that ties its set to the known one. That was wrong: it holds this round's votes, and most of those are by members that the signer knows.
Over f of them include an honest one, which shows that the round is real (G12). Neither client changed.

The same proof cures the second. Over f precommits vouch for a block, whose header gives a slot that no liar chose. The signer already asked for such a block at a change of set, so this adds no kind of message.
It takes the commonest target and not the lowest, or one faulty member's vote for a made-up block would spoil every proof.

We did not have a joined node keep the ends of the sets that it skipped. That changes both clients' stores, and a checkpoint may be later than the signer's set anyway.

**Tests.** `aLoneNodeThatHasJoinedAcrossAChangeOfSetVotesWithoutBeingChosen` and `aLostLogComesBackWithOneNodeThoughTheSignersClockIsSlow` pass. As first written neither node answered the signer's last Ask, so a liar could have done the same. Each now answers it.

## What is left

A lone node that has joined or pruned past the signer's set, when at most f of that set still vote. Every signature that it can show is then by a key that the signer has never seen, and a liar can make up such keys.
So no rule can tell the two apart, and the operator chooses the node. `aLoneNodeThatHasJoinedVotesThoughNoKnownMemberIsLeft` is expected to fail.
