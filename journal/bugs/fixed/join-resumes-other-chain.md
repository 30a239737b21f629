# `join-resumes-other-chain`: a second `join` ended on the forged block that the first had saved

**Found by** the review that listed the bugs of `eb5758e0`.

**How it showed.** A first attempt trusted old keys, and was broken off. The second had a true checkpoint, printed "Resuming", and finalized the first one's block.

**Cause.** A saved block was resumed if its set's id fitted, or if it announced any set. Nothing checked its justification, or that it lay above the checkpoint.

**Fix.** `ValidatorSetProof.proveAgain`: the block must be one that this attempt has proven, or lie above this attempt's checkpoint with a justification that is valid for the set proven there. Its set's id is worked out anew.
Otherwise the join goes on at the latest block, and keeps the trie nodes that it has, which are checked against that block's root.

**Cost.** One more check of a justification.

**Test.** `StateSyncTest.aBlockThatAnEarlierAttemptSavedIsGivenUpUnlessTheCheckpointProvesIt`.

**A second reader** read the fix for a saved block that is below, among or above the proven ones, and found no way past it. Nothing was run.
