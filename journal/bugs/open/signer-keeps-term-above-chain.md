# `signer-keeps-term-above-chain`: after final blocks are given up, a signer's log can outlive a failover (open)

**Found by** reading, while mending [`skip-leaves-term-above-chain`](../fixed/skip-leaves-term-above-chain.md), of which it is what remains.

**How it would show.** A skip gives up the block that last admitted a key behind a signer, and a standby takes the key while the chain is still lower. The signer's term falls only once both its nodes are admitted `WINDOW` or more below it (G13.2).
So it stays if the signer is down from the skip until the failover, if a node is absent, or if the chain is only a little lower. A key that is admitted still stops, since it goes by its own claim. But its log stays trusted, so it may resume in a split, and sign beside the standby, as a single node did.

**Cause.** The signer has no chain, and a node is not shown its partner's claim. So neither can tell that the chain lacks the term.

**The way out** is to stop the old signer for good before a standby starts, until the chain is as high as it was.

**A cure to try.** A node need not ask the signer whether a block echoes the term, since Terms gives all its bytes. So S13.3's last rule could keep a key unchecked (G13.1). It needs a floor that admission has raised, which a signer's trusted log lacks.

**Expected failure.** `PairSignerTest.soItDoesIfTheChainIsOnlyALittleBelowIt`.
