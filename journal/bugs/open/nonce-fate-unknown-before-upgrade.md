# `nonce-fate-unknown-before-upgrade`: 4002 for a nonce from before the program's last upgrade (open)

**Found by** reading, as the cost of [naming each block by its own program](../fixed/nonce-fate-names-wrong-payment.md). Rank 3.

**How it shows.** A pruned node that rebuilds its index, at its upgrade from `5d4a5efb`, cannot say what used such a nonce, though it still has the block. Nor can one that has joined.

**Cause.** The program that ran the block was only in states that are gone.

**Why it is left.** The node has two other sources, and each can be wrong. Today's program may name the bytes differently. The old index was built by whichever program was in force at the time, and does not say which.
A wrong name makes a wallet pay twice, while 4002 sends it to an archive. It ends by itself once those blocks are pruned.

**Test.** `NonceIndexTest.aBlockIsNamedThoughEveryStateWithItsProgramIsGone` is expected to fail.
