# `head-steps-back`: a client's first submission made a full node's head go back

**Found by** a run of the tests.

It is of rank 3: the block came back within the slot, and nothing final was touched.

**How it showed.** Once, in the short form of `overload`, on a crowded machine. The checker's `same-fork-choice` saw a Kestrel full node leave #2 for #1, about a quarter of a second into a slot.
The nodes' logs were not kept, so the cause comes from reading, and the test shows that it has this effect.

**Cause.** A node that follows no votes opens every author's window at the slot's start (B8). A Kestrel full node begins to follow them when a client submits.
If its head was then a backup author's block, that block became early again.

**Fix.** The order of turns binds a node only from the first slot for all of which it follows votes. Ordo always follows them, and is unchanged.

**Cost.** None.

**Test.** `BlocksTest.aNodeThatBeginsToFollowVotesClosesNoWindowUntilTheNextSlot`, which fails without the fix.

**A later tester** gave a real, newly started Kestrel full node its first submission just as a backup author's block became its head, six times. The head never went back; the same was not tried without the fix.
