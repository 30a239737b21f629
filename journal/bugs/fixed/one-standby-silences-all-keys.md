# `one-standby-silences-all-keys`: a standby for one key kept all of a signer's silent

**Found by** the review that listed the bugs of `5d4a5efb`, by reading.

**Cause.** Each vote that a log lacked began a new run (G8.1), so that the nodes would begin that key's quiet again. A new run silences every key, and a standby votes in every round.

**Fix.** Only the first such vote begins one, or one that comes after a claim was drawn. The signer counts the key's quiet itself, and holds its Draw back until that is over (G13.2). Neither client changed.

**Cost.** None. The other keys are still silent for about three slots, when the standby is first heard and when its claim is first read.

**Test.** `ClaimDeskTest.aStandbysVotesEndOnlyOneRunAndItsKeyIsClaimedOnceTheyStop`.
