# `lone-liar-ignores-standby`: a pair's faulty node, alone, can sign beside a standby (open)

**Found by** reading, while mending [`lone-liar-sets-floors`](../fixed/lone-liar-sets-floors.md). A tester of that fix then showed it on real processes, in 2 runs of 2.

**How it showed.** The signer's sound node is absent, and a standby takes the key while the signer still runs. The faulty node never sends Overtaken. It has had its own claim finalized before, and shows that proof late, or the log is trusted already. Both processes vote, and the key is slashed.

**Cause.** The signer has no chain. For a lone node it checks that a round has begun (G12), and not what that round's estimate counts. It does not check a lone node's lease at all.

**A first attempt** has the signer read the chain itself, with the Asks that both clients already answer.

- If a claim was final before round r, it is in the chain of one of any t precommits of round r - 1, and of one of any f + 1 votes of round r. So a lone node votes once the signer has read such targets, down to the partner's last F. A target that a faulty member made up is simply not counted.
- A key whose foreign claim the signer has met signs nothing alone.
- A seal needs a final block within `LEASE`, or heartbeats of over f members in a round that is read.

In 94 simulated runs with pairs it broke no promise that they keep without it. It is not in the product, since it lacks these:

| Lack | Why it matters |
|---|---|
| A lone node still raises the term on its word (G13.2) | A liar can hide the standby's claim so. The signer must first see that node's claim in a final block |
| A set that the signer cannot learn | A node that has joined then proves no final block, and seals nothing. If over 2f members are such nodes, none votes first |
| A backlog that is pruned, or over 4,096 blocks | The log should lose its trust, and come back by a proof (G8) |
| Backers' commitments (S4) | Replaced machines could back a liar |
| Text in the spec, a liar that hides claims in the simulator, and a measure of the extra round trip and signature checks | It changes a rule of signing. The tests in which a lone node shows no block must be restated too |

**Test.** `PairSignerTest.aLoneNodeHasNothingSignedAboveAStandbysFinalClaim` is expected to fail.
