# `lone-node-held-back`: the signer's guard against a liar can stop a sound node that is alone

**Found by** a tester of the fix of [`liar-locks-the-key`](liar-locks-the-key.md), which brought both cases in.

**How it showed.** With one node of a pair away, the key signed nothing:

1. if the other had joined across a change of set. The alarm names G12, but restarting the signer no longer frees it, since the set is saved;
2. if the log was lost, and the signer's clock was over 16 slots slow. No alarm said why.

**Cause.** A node that is alone must prove its round from the last set that the signer knows, and its F must not be far past the signer's clock (G12). A sound node that cannot looks just like a liar.

**What we did.** The second case now raises the alarm after 8 slots, and that names the clock. So does a lost log whose node cannot prove its round.
The test is `PairSignerTest.aLostLogThatALoneNodeCannotBringBackRaisesTheAlarm`.

We kept both rules, because the old bug was worse. It let a liar bar a key for an epoch or for ever, and no operator could undo that.
These halts are reported, sign nothing wrong, and end when the partner is back or with `signer --choose`. The second also ends when the clock is set right.

**Cost.** The alarm costs nothing. The halts are the cost of the fix of `liar-locks-the-key`.

## What is left

Both halts. Their tests are the two after that one, and are expected to fail.

- The first has no cure in the signer alone. A node that has joined holds nothing that ties its set to the one that the signer knows, so a liar could show all that it can. Only an operator can vouch for it, which is what `signer --choose` does.
- For the second, the signer would have to take the time from a quorum's votes. But votes name no slot, and those that a node shows (G5) need not name F or any block that it can show. That would be a second proof, with new ways to fail, in the guard that keeps a liar from barring a key for ever. We did not build it for a halt that needs a lost log, a wrong clock and an absent partner at once.
