# `rehearse-skips-wallet-payments`: a rehearsal passed a program under which nobody could pay

**Found by** a tester of upgrades, at `5d4a5efb`, on a real node. Rank 1. This also covers `rehearsal-blind-on-empty-blocks`, and `rehearse-fails-under-substitute`, which a tester of the operator's tools found at the same commit.

**How it showed.** Six payments of polkadot.js were "left out", and a program whose every `dispatch` aborts was "Passed". So it was on empty blocks. Under a substitute, a sound program failed for a call that had always aborted.

**Cause.** The rehearsal stored the new code, which gave the parent another hash, and wallets sign over that. A rehearsal that had run nothing found no fault. And the real block was run again without the node's substitutes.

**Fix.** The new program runs as a substitute on the real parent, and the real block runs as the node ran it. The command fails unless some transaction, other than a report, would enter a pool and succeeded.

**Cost.** On a quiet chain the operator must first make a payment, or give `--blocks`. A program that reads `:code` sees the old one in a rehearsal.

**Test.** The case `rehearse-skips-wallet-payments` in `checks/bugs`, and `StakingTest`.
