# `garbled-final-block-unreported`: nothing was reported for a finalized block that does not decode

**Found by** the author of [disagreement-goes-unreported](../fixed/disagreement-goes-unreported.md), which left it open.

**How it showed.** By reading. If a quorum finalized bytes with no outline, or too many for a message, the node said that it was behind, that peers had pruned, or that the network had stopped.

**Cause.** Every divergence needs bytes that match a finalized hash.

**Why it cannot be a divergence.** A body with no outline has no root, and one that fits in no message never arrives. So take two worlds. In one the block is bad. In the other it is sound, and the node's peers send the same garbage in its place. The node's inputs are equal, so a rule that stopped it for good in the first would let any such peers do so in the second.

**Fix.** It reports what is true in both (spec D3.3). If a justification, or t precommits, name a block whose chain it lacks, and it gets no nearer for 30 s, it logs `UNREADABLE BLOCK`. Its condition is `unreadable_block`, and `/health` gives 503. It no longer says `must_join` if a peer has meanwhile sent what does not decode.

**Cost.** None to the protocol. A node that takes over 30 s to fetch or execute one block reports the same. Time in which it was paused, or its events queued, [no longer counts](../open/bad-disk-on-crowded-cores.md). A node that gets neither votes nor a justification that decodes knows of no such block: it drops those peers, and says `cut_off` or `stalled`.

**Test.** `HiddenDivergenceTest.aFinalizedBlockThatNeverComesInAReadableFormIsReportedAndStillFetched`.
