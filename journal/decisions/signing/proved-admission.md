# A node proves its admission

**The problem.** An untrusted log comes back at floors that a node names. Two nodes check each other, but [one alone could name floors that were too low](../../bugs/fixed/lone-liar-sets-floors.md).

| Option | Why not, or why |
|---|---|
| Wait for the partner, or for `--choose` | Safe and simple. But a new signer with one node up is an ordinary failover, and would need an operator |
| Ask of a lone node what was asked of a follower: over f precommits for a block that echoes this run | That shows a round to be new, but not that the claim is final. A standby that is still running would go on |
| **The signer checks S14 itself:** t precommits for a block, and its chain down to the claim | Chosen |

The floors are then the proof's round and slot, so nothing rests on the node. That removed the follower's own search (`FreshRound`, `RunClaims`), and the bounds from above by the frontier and the signer's clock.
Two nodes that agree need no proof, since that is quicker and one of them is sound.

**A wrong first try.** A partner counted as only following after 16U, even if it had rejoined. The other node's proof then barred a round that it had not saved past. The simulator found that in run -78 of seed 8102.

**Two more, from a tester on real processes, before it was merged.**

- `late-proof-votes-beside-standby`: a proof had no age. The liar kept one back until a standby had taken the key again and voted, and the key was slashed with the sound node present, since that one had joined in between.
  Beside a present partner, a proof must now be no older than that partner's start. Test: `aProofFromBeforeThePartnersStartCountsForNothing`.
- `joined-node-cannot-prove-admission`: a node that has joined lacks the last change block's body, so a new signer never learned the set. Showing a bare header would have had an older signer pass it to the partner, as a bad block.
  So over f known members' precommits now prove what lies 64 blocks below them. Test: `aNodeThatCannotShowTheSetProvesWhatLiesOutOfAVotesReach`.

The same tester then read that a liar could hide the standby from its partner, by raising the log's term with a later claim. A proof now counts only of the node's greatest. Test: `aProofCountsOnlyOfTheNodesGreatestClaim`.

**What it does not close.** Above the proof's block, the signer learns of a standby's claim only from its nodes. See [`lone-liar-ignores-standby`](../../bugs/open/lone-liar-ignores-standby.md).
