# `lone-liar-sets-floors`: a pair's faulty node, alone, had the key vote twice

**Found by** a tester of signing, at `4ade88f4`, on real processes. The simulator had excused it.

**How it showed.** The signer's log was untrusted, and its sound node was absent. The other node told an old round, showed that round's public votes, and sent Rejoined. The signer prevoted a second block there, and the key was slashed.

**Cause.** G12 bounded a lone node's word only from above. With `fail_over` nothing bounded it.

**Fix.** [A node proves its admission](../../decisions/signing/proved-admission.md) (G8). Only the signer changed.

**Cost.** With one node, trust returns a few round trips later, and only if a quorum's precommits name one block. A node that cannot show the present set waits for 64 blocks, where it took 2 s.

**Tests.** `PairSignerTest.oneNodeBringsALostLogBackOnlyByProvingThatItsClaimIsFinal`, and the simulator. Without the excuse, 1,500 runs of the old signer still showed no second vote, since its liar never went back to a real round.
With that lie added, runs 3 and 63 of 600 broke "no double vote" (`--pairs --seed 8102 --only crash,lost-logs,failovers,crash-of-many,pause`).
Five tests of `PairSignerTest` had asserted that one node's word restores trust. They now demand the proof. A second reader found one of them weaker, and a sixth hollow, and both were mended.
