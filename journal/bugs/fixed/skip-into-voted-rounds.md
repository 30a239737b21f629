# `skip-into-voted-rounds`: a skip could lead into rounds that lost logs had voted in

**Found by** the review that listed the bugs of `5d4a5efb`, by reading.

**How it showed.** With logs and mirrors lost, and over 500 rounds since F, the command accepted a round that the keys had used.

**Cause.** Its margin was fixed.

**Fix.** The margin grows with the time since F's slot (S12). A round waits 2T unless it or one of the two before finalizes a block, and a slot has one block. Four rounds a slot and one for each T bound that, with slack.

**Cost.** After a long stall a thousand rounds are too few, so the guide says a million. The bound rests on the wall clock, and cannot cover an earlier skip of which every record is lost.

**Test.** `SkipChecksTest.theMarginOutgrowsTheRoundsThatMayHaveBeenForgotten`.
