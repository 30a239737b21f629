# `signer-healthy-with-some-keys`: a signer that had lost some of its keys said that it was healthy

**Found by** reading [the same mend for a node](healthy-with-some-keys-missing.md), before `c66272a4`.

**Cause.** A signer has no chain, so it could not tell a key that is lost from one that was rotated out, or moved.

**Fix.** While a key has a log here, was never exported and is not found, the signer asks its nodes for their set and their votes (G5). It is `missing_keys`, with 503 and an alert, unless that key has no seat, or has voted in the last 16U. Its log names the key.
Reporting every such key would be simpler, but a signer would then stay unhealthy for good after a rotation.

**Cost.** One Show from each node in every 4U, only while such a key may be seated. A node that has joined cannot show its set, so behind it a key that has left counts as missing until the next change of set.

**Test.** `PairSignerTest.aSeatedKeyThatWasNotFoundIsMissedUnlessItVotesElsewhere`, and the one after it.
A real signer of two keys, started with one, said `missing_keys`, and was healthy again with both.
