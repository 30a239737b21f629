# `skip-leaves-term-above-chain`: after final blocks are given up, two kinds of term can still hide a standby (open in part)

The term of a key that a single node has admitted [now falls](../fixed/skip-leaves-term-above-chain.md). These do not always.

## `trusted-term-outlasts-skip`

**Found by** a tester of that fix.

**How it showed.** An operator ran `history trust` on a log that lacked nothing. Every chain then went back, and the machine stayed down while a standby took its key on the new chain.
It passed that claim without catching up, and was restarted in a split. Both processes signed, in 3 runs of 4, on both clients. They did so without that fix too. By reading, a term that has fallen once, or trust on a long fork that loses, can do the same.

**Cause.** Such a term is no claim, so no block counts it, and S13.3 cannot tell whether the chain lacks it. It lasts until the key is next admitted.

**The way out** is to empty the old machine's `data/signing` before it starts again after a failover.

**A cure to try.** Let trust record the hash of the block that it covers, in the term's last twelve bytes or beside it, so that S13.3 and S13.4 can look for that block.

**Expected failure.** `SkipStoriesTest.orIfItsOperatorHadTrustedItsLog`.

## `signer-keeps-term-above-chain`

**Found by** reading. It has not been staged.

**How it would show.** A skip gives up the block that last admitted a key behind a signer, and a standby takes the key while the chain is still lower. The signer's term falls only once both its nodes are admitted `WINDOW` or more below it (G13.2).
So it stays if the signer is down from the skip until the failover, if a node is absent, or if the chain is only a little lower. A key that is admitted still stops, since it goes by its own claim. But its log stays trusted, so it may resume in a split, and sign beside the standby, as a single node did.

**Cause.** The signer has no chain, and a node is not shown its partner's claim. So neither can tell that the chain lacks the term.

**The way out** is to stop the old signer for good before a standby starts, until the chain is as high as it was.

**A cure to try.** A node need not ask the signer whether a block echoes the term, since Terms gives all its bytes. So S13.3's last rule could keep a key unchecked (G13.1). It needs a floor that admission has raised, which a signer's trusted log lacks.

**Expected failure.** `PairSignerTest.soItDoesIfTheChainIsOnlyALittleBelowIt`.
