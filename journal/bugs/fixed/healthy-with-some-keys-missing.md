# `healthy-with-some-keys-missing`: a node that had lost some of its keys said that it was healthy

**Found by** the review that listed the bugs of `5d4a5efb`, by reading [an earlier mend](node-healthy-without-keys.md).

**Cause.** Such a key may have left on purpose, so the node said nothing of it.

**Fix.** The votes tell which it is. A seated key that has a log here, and was never exported, is watched like the node's own. The node is `not_voting` while blocks are finalized without it, and healthy once it votes from anywhere.

**Cost.** None. [A signer](signer-healthy-with-some-keys.md) was mended later.

**Test.** `HealthTest.soDoesOneThatFindsOnlySomeOfItsKeysUntilTheOthersVoteElsewhere`.
