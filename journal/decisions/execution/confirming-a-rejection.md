# Confirming a rejection without delaying other blocks

**Problem.** A rejection can halt a node, so it stands only if a second run agrees, which trusts no cached node, signature or compiled code.
That run took 2.3 s on a large state, on the only import thread. Any author could make every node wait that long for the next valid block.

| Option | Why not, or why |
|---|---|
| Reject at once, and confirm only if a quorum finalizes the block | A bad cache would decide the node's votes until then |
| Confirm on the import thread when it is idle | A valid block may arrive just after the run has begun |
| **Confirm on a background thread, and tell consensus nothing until then** | Consensus already takes verdicts in any order, and never votes for a block that has none |

Only the last was built (`844a155`). Only the header waits in the queue, and a block that finality has passed by is dropped from it without a run.

**Result.** On a million accounts, a valid block announced just behind one with a wrong root was readable after 700 to 980 ms, and now after 274 to 363.
About 115 ms of that is its own import. We put the rest down to the bad block's first run, which nothing can tell from a good one's, and to sharing cores with the second.

At first a block that waited for its confirmation [still counted as being imported](../../bugs/fixed/waiting-verdict-counts-as-load.md).
