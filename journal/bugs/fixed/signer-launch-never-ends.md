# `signer-launch-never-ends`: a later signer trusted an empty log

**Found by** the review that listed the bugs of `eb5758e0`.

**How it showed.** A key that had been signing elsewhere was moved, with no history, to a new signer on the machine of an older one. It got an empty log that was trusted.

**Cause.** Only nodes deleted the `.launch` folder, so on a signer's own machine it stayed for ever.

**Fix.** A signer deletes the folder once a node tells it of a finalized slot. A node that lies about that can only end the launch early.
And for nodes and signers alike, a launch counts only until ten minutes after slot 0 (S2), so an old image that brings the folder back is harmless after that.
We did not count that time in slots: with short slots, a slow start would miss the launch.

**Cost.** A network whose validators first start more than ten minutes late needs `history trust`, unless `keys generate` made their keys. `init --launch` says so.

**Tests.** `KestrelNodeTest.aSignerEndsTheLaunchOnceItsNodeTellsOfAFinalBlock` and `LaunchedLogsTest.theWordCountsOnlyNearSlotZero`.

A second reader checked that a mirror's signatures also bar a launch, and that the two older tests whose genesis is now dated at their start would otherwise test no launch at all.
