# `must-join-is-not-said`: a node that could not catch up did not always say so

**Found by** the review that listed the bugs of `eb5758e0`.

**How it showed.** A validator whose peers had pruned its next blocks stayed `catching_up` in a stall, which is when its key was needed. So did a node with one peer that was stranded like itself.

**Cause.** Each new head began the wait again, and in a stall the node sealed those itself. And it took over half of the peers, each more than 4,096 blocks ahead.

**Fix.** Only F, or a head from before the wait began, is progress. One peer and any gap are enough if the node holds a valid justification whose chain does not come.

**Cost.** A node whose only peers withhold that chain for 30 s says `must_join` too, until they give it.

**Tests.** `HistoryGapTest.blocksThatTheNodeSealsItselfAreNoProgress` and `onePeerAndAShortGapAreEnoughIfAJustificationBearsThemOut`.

## In Ordo

Ordo warned only on the word of over half its vetted peers, so one peer that was stranded like itself kept it silent. Any peer's valid justification is now enough, if no peer that is ahead gives the next block.
The test is "one peer that proves finality, and has no block, shows that the node is stuck" in `ordo/test/trust.test.ts`.
