# `trusted-term-outlasts-skip`: a term that `history trust` made can hide a standby after a skip (open)

**Found by** a tester of the fix of [`skip-leaves-term-above-chain`](../fixed/skip-leaves-term-above-chain.md), of which it is what remains on a single node.

**How it showed.** An operator ran `history trust` on a log that lacked nothing. Every chain then went back, and the machine stayed down while a standby took its key on the new chain.
It passed that claim without catching up, and was restarted in a split. Both processes signed, in 3 runs of 4, on both clients. By reading, a term that has fallen once, or trust on a long fork that loses, can do the same.

**Cause.** Such a term is no claim, so no block counts it, and S13.3 cannot tell whether the chain lacks it. It lasts until the key is next admitted.

**The way out** is to empty the old machine's `data/signing` before it starts again after a failover.

**A cure to try.** Let trust record the hash of the block that it covers, in the term's last twelve bytes or beside it, so that S13.3 and S13.4 can look for that block.

**Expected failure.** `SkipStoriesTest.orIfItsOperatorHadTrustedItsLog`.
