# `false-status`: `/health` and the status said false things

**Found by** the review that listed the bugs of `eb5758e0`.

**How it showed.** A validator with no peers answered 200, and raised no alert, if its clock had stepped by 3 s. A node whose seated keys had been exported was `healthy`.
A full node said `no_margin` long after all had returned, a validator said "3 more may fail" in a stall, and one with a fast clock said "STALLED" while it finalized every block.

**Cause.** A node worked out only its worst condition, and four that leave it ready come before some that do not. Exported keys were left out of everything. The last count of voters was kept for ever. A stall was judged by the node's own clock.

**Fix.** The node works out every condition that holds. It is ready only if all of them allow that, and each has its gauge. A seated key that has been exported makes it `not_voting`.
A count of voters is dropped after five slots. While the clock is wrong, a stall is judged by the timer, and `kestrel status` opens with the clock.

**Cost.** `kestrel_condition` can be 1 for several conditions at once.

**Tests.** `HealthTest`: `aWrongClockHidesNothingThatMakesANodeUnready`, `aNodeWhoseSeatedKeyWasExportedSaysThatItIsNotVoting`, and the count of voters in the stall of its first test. The first line of `kestrel status` has no test of its own.

**A second reader** ran both cases that first showed it, on real processes. They failed before the fix, and hold with it.
