# `joined-node-cannot-prove-admission`: a node that had joined could prove nothing to a new signer

**Found by** a tester of the signer, on real processes, before [the proof](../../decisions/signing/proved-admission.md) was merged.

**How it showed.** With its partner absent, such a node's key stayed untrusted.

**Cause.** It lacks the last change block's body, so the signer never learned the set.

**Fix.** The precommits of over f known members prove what lies 64 blocks below them.

**Cost.** The tester's key voted after 67 s.

**Test.** `PairSignerTest.aNodeThatCannotShowTheSetProvesWhatLiesOutOfAVotesReach`.
