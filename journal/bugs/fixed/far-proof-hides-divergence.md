# `far-proof-hides-divergence`: a Kestrel behind a diverged node never judged the block

**Found by** a tester of the core, at `a0af39e1`.

**How it showed.** A gateway diverged on block 20, by a justification of block 256. A Kestrel behind it imported 19 blocks, and said `unreadable_block` in place of `diverged`, in three runs of three.

**Cause.** A diverged peer gives the blocks above its head only by hash (D3.2). Kestrel asked by hash only within 64 of F, and expected a further chain to come by number.

**Fix.** Once F has stood still for 3U, it asks for a justification's chain by hash however far that is, up to the 4,096 headers that it ever looks ahead.
Doing so always would fetch each header twice in an ordinary catch-up.

**What is left.** By reading, a proof over 4,096 above the head still gives `unreadable_block`. Nodes keep a justification for every 128 blocks, so a gateway meets a nearer one first.

**Tests.** `FetchingTest.aFarTargetOfAJustificationIsAskedForByHashOnceFinalityStandsStill`. The tester's script passed once.
