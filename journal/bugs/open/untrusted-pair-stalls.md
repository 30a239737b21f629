# `untrusted-pair-stalls`: a pair's untrusted log does not come back in a stall that needs its key (open)

**Found by** a tester of [`lagging-node-consents`](../fixed/lagging-node-consents.md), in three of three runs on real processes.

**How it showed.** Of four validators, one was a pair that was cut off and restarted, while a standby had its key. Then the standby was cut off, another validator stopped, and the pair came back.
It saw the standby's last vote, so its log became untrusted (G8.1). The key stayed silent, and the chain stalled, for the 40 slots that each run lasted, though three keys ran and were connected. That breaks P40. Nothing was signed twice.

**Cause.** The spec's. A key with an untrusted log rejoins only once F moves to a fresh block (S5), and may not resume (S8). F cannot move without that key, so neither node sends Rejoined (G8.4). The same two rules bind a single node.

In those runs one node heard no votes but still reached the signer, and we first blamed [the wait for such a node](../fixed/lagging-partner-untrusted.md). That is not the cause. Three more runs, with slots of 500 ms, all stalled, and we tried each of these once:

| What we did | Finality |
|---|---|
| Gave both nodes their links back at once | Still stalled after 40 slots |
| Stopped the deaf node | Still stalled after 80 slots |
| Chose its partner, with `signer --choose` | Still stalled after 30 slots |
| Gave the deaf node its links back later | Still stalled after 30 slots |
| Stopped the standby, and started the other validator | Back in 4 slots, and the pair's key was voting 7 later |
| Stopped the standby and the signer, ran `history trust` on the signer, and started it | Back in 11 slots |

**What to do.** Bring back enough other validators to finalize a block. `history trust` is a last resort: the log may lack more of the standby's votes, so the key can then sign twice.

**Why no cure is safe.** Take two worlds. In the first, the standby has stopped for good. In the second it hears everything, but what it sends reaches only someone who keeps it. The pair gets the same messages in both, for ever.
The standby is admitted, so in the second world it prevotes in each round whose estimate has no later claim. To end the stall in the first, the pair's key must prevote its own claim in such a round, since passes raise no estimate. It then does so in the second too, where the standby may not yet have that block. That is a double vote.

So the way out is an operator's, and `/health` names it. `checks/bugs/stalls/` runs it on real nodes.

**Test.** `PairSignerTest.aLogThatMissedAStandbysVoteComesBackInAStall` is expected to fail. It shows the signer's half, with scripted nodes. `ComingBackTest.anUntrustedKeyBeatsButNeitherSealsNorResumes` holds a node to S8.
