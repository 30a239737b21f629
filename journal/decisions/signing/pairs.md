# Two nodes behind one signer

*Superseded by [a node answers every wish](pairs-answer-every-wish.md).*

**The problem.** With two clients, one holds over a third of the keys. When it crashes, hangs or misjudges a block, finality stops until someone patches it.
[The results](../../../docs/results/pairs.md) show those stalls beside the same faults with pairs.

**Options.**

| Option | Why not |
|---|---|
| A standby that takes over when the first client stops voting | It also takes over when the first is rightly refusing a bad block |
| Sign when most nodes agree | It needs a third client |
| Withhold the vote on any disagreement | Safe, but it is the halt that we set out to avoid |
| **Both run, one signer waits for both, and a block that either rejects is banned** | Chosen. Nobody knows which client is right, but both accept the chain without the disputed transaction |

The node does not ask for a signature and wait, because the answer may be its partner's vote, or may never come. Its rules fire as on any node, and only the last step differs:
an order to sign becomes a wish, and the key's log in memory is whatever the signer has told it. So a node with its own keys runs the same code as before.

**What broke on paper,** before any code was written:

| Case | Cure |
|---|---|
| A node rejects a block and dies, while its partner's wish for a child of that block is on the wire. The signer knows no ancestry, and signs | A node confirms each ban, and its earlier wishes need consent |
| A Reject is lost while the signer is down, so the partner builds on that block for ever | It is sent again on reconnecting |
| Others finalize a banned block, and it is then a round's ghost. The pair can never precommit it | A wish for the node's own F is allowed |
| After a whole network restarts, neither node is caught up, so each signs unchecked | A node is absent for that reason only if its partner is caught up |
| The signer is paused. On waking it finds both nodes overdue, or the first to redial alone | Its own stalls are not counted, and both get two slots to come back |
| One wish for a far round makes the honest node look absent from then on | Only the partner's last wish counts |
| An old copy of the log lacks only lower votes | [The mirror counts records](signing-in-any-order.md) |

**What the simulator found.** Any consent used to show that a node was alive. But a node whose executor hangs still follows the rounds, and in each it gladly consents to a precommit for the last finalized block.
It was therefore never dropped for long, and finality stopped for more than five slots in 3 of the first 1,161 runs of one seed. An answer now counts only if the node has accepted a block as high as its partner's last prevote or draft.
Our first cure took a draft to stand for its parent, and two of those three runs still failed.

A hang can also cost the two slots twice: the author's signer waits on the draft, and only then do the others have a vote to wait on. We had expected five slots without finality at most, and one run in 2,000 took longer.
That follows from the rule, since a node cannot be seen to hang on a block before it has it, so the simulator now allows a hang seven. The same run showed a real flaw: a draft was dropped after one slot,
before the wait for a hung partner had ended, so a network of pairs with few keys each could go long without a block. Drafts now last three.
That in turn let a stale draft be sealed alone: nobody had answered it, because finality had passed its slot, and the key had nothing else to sign for two slots. Such a draft is now dropped, and needs no answer.

One run found a key that never voted again. After its signer restarted it needed its new challenge echoed, its clock was too far behind for its heartbeats to serve, and the node had stopped asking peers for echoes once it was caught up. It now asks again.

It also found a stall that we left. One node of a pair signs alone for a block that only it has, and then dies for good. That vote names a block that nobody can fetch, just as when a single node loses its disk.
The simulator had let any number of pairs lose a node for good, which assumes more than the spec does, so it now counts such a pair among the f faulty members. Runs in which every node of one client dies on a block are unchanged.

**What only the measurement found.** With no fault, pairs added 4 to 11 s to the p99, and only a tenth to a quarter of their blocks were on time. We blamed the saturated machine, and then TLS in the signer's cold JVM, but 360 KB crossed that in 50 ms.
The blocks were late by whole windows. Voters go first (B8), and the votes that came back from the signer were not counted as heard, so each Kestrel gave its own keys the last turn. No promise of the simulator's is about being on time, so it could not see this. Mended, pairs add 0.4 to 0.6 s.

**Naming the transaction.** Each node prints eight bytes for each transaction: a hash of its receipt and its writes. On real nodes, up to five prints differed in one small block, and a wrong fee can change the writes of those after it.
So all that differ are left out of that slot's next draft, but only the first is left out from then on. Otherwise innocent transactions would be shunned for good.

**Planting bugs in Kestrel.** The product has no hooks. The lab rewrites one call in one class with the JDK's class-file API before that class is loaded, and refuses to start if the class has changed shape.
