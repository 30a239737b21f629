# `skip-gives-up-finalized`: `history skip` gave up a final block unasked

**Found by** the review that listed the bugs of `5d4a5efb`, by reading.

**How it showed.** Operators whose nodes had lost a finalized block, or had not yet learnt of it, could skip and finalize a rival.

**Cause.** The round after a skip starts from F, and the command looked at nothing else.

**Fix.** It refuses while the node's records show that a higher block may be final (S12). Any quorum has an honest key that precommitted each final block. A log forgets that after two rounds, but the last round's saved precommits then cannot rule the block out. So no format changes.
A pair's node has no log, and takes a quorum of saved prevotes for its own precommit.

**Cost.** It also refuses for a block that was precommitted and never became final, since no node can tell. `--give-up-above` overrides it, or an invalid or lost block would end the chain.

**Test.** `TroubleTest.aSkipGivesUpAFinalizedBlockOnlyIfToldTo`, and `SkipChecksTest`.
