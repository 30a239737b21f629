# `bad-ghost-outlasts-the-patch`: a stall that patching does not end

**Found by** the review that listed the bugs of `eb5758e0`.

**How it showed.** A faulty client and one more key prevoted an invalid block, and that key stopped before its precommit. The client was patched and restarted, and finality stayed where it was. The guide said that it would return, and `status` blamed "different forks".

**Cause.** The block is the round's ghost, and a key precommits only a valid one (F9, rule 13). So the round can never be completed.

**No rule can end it.** Once more than f members have precommitted the block, a node cannot know that the rest have not. The block may then be final somewhere, and voting past it could finalize two chains.

In the case above, four of seven precommit the block, and the seventh is never heard again. Had it precommitted too, and told only one unpatched node, that node would have finalized the block. The six hold the same messages either way.

If at most f have precommitted it, a rule could end the round: precommit the ghost's highest valid ancestor. That helps only if the faulty client stops between its two votes, and has not been tried.

**What changed.** `kestrel status` names the stall when the round's ghost, or the last round's estimate, is rejected, and gives the way out, which is `history skip`. `tessera_finality` has it as `restsOnRejected`. The guide lists it. The stall itself still needs operators.

**Cost.** None.

**Test.** `LongStallTest.aRoundRestsOnARejectedBlockOnceAQuorumHasPrevotedIt`. The stall itself is an expected failure in `checks/bugs/cases`.
