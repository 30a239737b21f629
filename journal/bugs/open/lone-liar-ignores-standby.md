# `lone-liar-ignores-standby`: a pair's faulty node, alone, can sign beside a standby (open)

**Found by** reading, while mending [`lone-liar-sets-floors`](../fixed/lone-liar-sets-floors.md). A tester of that fix then showed it on real processes, in 2 runs of 2.

**How it showed.** The signer's sound node is absent, and a standby takes the key while the signer still runs. The faulty node never sends Overtaken. It has had its own claim finalized before, and shows that proof late, or the log is trusted already. Both processes vote, and the key is slashed.

**Cause.** The signer has no chain. For a lone node it checks that a round has begun (G12), and not what that round's estimate counts.

**A cure to try.** G12's proof already has t precommits of the last round. The signer could read their targets' chains, as it does for a proof of admission, before it signs alone. That costs a round trip for each block, and needs a rule for targets that faulty members made up.

**Test.** `PairSignerTest.aLoneNodeHasNothingSignedAboveAStandbysFinalClaim` is expected to fail.
