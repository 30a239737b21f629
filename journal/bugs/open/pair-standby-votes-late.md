# `pair-standby-votes-late`: a pair on standby can vote after five slots (open)

**Found by** the simulator, in 1 of 40 failovers to a pair with an empty signer. P134 allows five slots, and it voted in the sixth.

**Cause.** We swept the moment of the signer's start through a slot. All 3 late runs of 72 started a twelfth of the way in, with slots of 6 s.
In those, the block that let it vote was of the fifth slot after that one. The waits add up: a fresh block, a quiet of two followed rounds and 2U (S13.2), a block that echoes the claim, and a Rejoined from each node (G8). We did not trace which of them lost the slot.

**Why it is left.** The quiet keeps a backup from taking a working key, and the rest keeps a key from signing twice. Only that key's vote is late.

**Test.** `PairStoriesTest.itVotesWithinFiveSlots` starts the signer at that moment, and is expected to fail. It was late in 6 of its 12 tellings.
