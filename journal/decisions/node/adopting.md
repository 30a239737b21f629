# Who looks after the copies of a node that has gone

**The problem.** [`lost-machine-leaves-one-copy`](../../bugs/fixed/lost-machine-leaves-one-copy.md). These options were weighed by reasoning, and only the chosen one was built.

| Option | Against it |
|---|---|
| The successor fetches everything that its peers keep | It cannot tell what was its own, and a node may have no successor |
| Two keepers from the start | It doubles the copying of every payment, and only moves the loss to a third disk |
| A keeper adopts whatever has waited for long | Each new keeper would do the same, with nobody gone |
| The keeper passes it on once, under a mark, and the next one never does | It needs a new message, and the second loss of a machine again leaves one copy for good |
| **A keeper adopts what it keeps for names that are away** (chosen) | Copies can multiply, as below |

An adopted transaction is simply the keeper's own. So seeking, listing and recalling need no new case, in either client.

**Only the leader is adopted.** A node's own transactions lead before the others, so adopting a replaced one would undo its replacement.

**Copies can multiply.** When a connection ends, the node seeks another keeper, and the old keeper adopts and seeks one too. A transaction with an era soon ends. One without, behind a gap that nobody fills, would spread with each lost connection, until it filled the rooms that honest nodes have at their keepers. So a node adopts such ones only while its own take less than 256 KiB.
A stranger can use that up, and the node is then as it was before this rule, for those without an era alone.
