# `signer-keeps-term-above-chain`: after final blocks are given up, a signer's log outlives a failover (open)

**Found by** reading, while mending [`skip-leaves-term-above-chain`](../fixed/skip-leaves-term-above-chain.md), of which it is what remains. No second signature has been staged.

**How it would show.** A skip gives up the block that last admitted a key behind a signer, and a standby takes the key while the chain is still lower. A key that is admitted does stop, since it goes by its own claim (G13.1).
But its log stays trusted, so it may resume in a stall. Only listening (S6) then keeps it from signing beside the standby.

**Cause.** The signer has no chain, and a node is not shown its partner's claim. So neither can tell that the chain lacks the term, and S13.4 does not apply.

**The way out** is to stop the old signer for good before a standby starts, until the chain is as high as it was.

**A cure to try.** Let the term fall once both nodes are admitted by claims that were drawn after it, and whose bases lie `WINDOW` or more below it. No chain that has the term can count those.

**Expected failure.** `PairSignerTest.aTermFallsOnceBothNodesAreAdmittedFarBelowIt`.
