# `join-through-a-joined-node`: nobody could join through peers that had joined

**Found by** the review that listed the bugs of `eb5758e0`.

**How it showed.** `join` waited for ever for a checkpoint that its only peer had just printed. With `--from-genesis` it said "Ready to run from #0".

**Cause.** A node that joins keeps the checkpoint's header without a justification, so GetJustifications does not give it, and `join` asked in no other way.

**Fix.** After an empty answer it asks for the header by its hash, which is all the proof that it needs. A join that proves nothing, while most peers say that they are in later sets, now fails and asks for a checkpoint.

**Cost.** None.

**Tests.** `StateSyncTest.aCheckpointIsTakenFromAPeerThatKeepsNoJustificationOfIt` and `aJoinThatProvesNothingFailsIfPeersAreInLaterSets`.

**A second reader** read the fix against a lying peer, and found only that a majority of strangers can make a join that proves nothing fail. Nothing was run.
