# `unmarked-upgrade-parts-versions`: one author could part today's nodes from those of `25bae47e`

**Found by** the author of [old-upgrade-block-diverges](old-upgrade-block-diverges.md), by reading.

**How it showed.** On a chain whose program returns no inherent, a block may upgrade without the mark. Later nodes voted for it, and those of `25bae47e` reject it.

**Cause.** Such a block must stay valid, since `eb5758e0` made them. We had concluded that no rule could help, but had looked only at validity.

**Fix.** Spec X2. The block stays valid, and a running node withholds that verdict until it is backed. Faulty members cannot back a block alone, so it gets no honest vote, and loses like a block with no body. An old chain's has a justification above it, and replays.

Rejecting it until it is final would have made the same split with `5d4a5efb`, which accepts it. With the verdict only withheld, we follow those nodes once more than f have voted.

**Cost.** On such chains, two reads of `:code` for each block. A network that has nodes of both `25bae47e` and `5d4a5efb` can still be parted, since those two disagree.

**Tests.** `UnmarkedUpgradeTest`, and `TrustTest.aValidUpgradeBecomesTheHeadOnItsAuthorsWordOnlyIfItIsMarked`. `StoredFormatsTest` replays a real such block.
