# `false-set-silences-lone-node`: a node that shows a false set and leaves silences its partner (open)

**Found by** reading [the mend of `liar-locks-the-key`](../fixed/liar-locks-the-key.md). The alarm names G12, and `signer --choose` ends it.

**Cause.** The signer takes the set by which it checks a lone node from that node's partner, with no proof (G12).

**Why it is left.** It could demand the last set's signatures, but a sound partner that has joined or pruned has none to show. It could let the lone node's proof from an earlier set win, but the keys of a set that has left would then lock the key for good.
That is worse than a stall which one command ends. Neither was built.

**Test.** `PairSignerTest.aNodeThatShowsAFalseSetAndLeavesDoesNotSilenceItsPartner` is expected to fail.
