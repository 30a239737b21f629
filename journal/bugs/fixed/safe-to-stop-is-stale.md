# `safe-to-stop-is-stale`: `--safe-to-stop` said "safe" after the last spare validator had stopped

**Found by** a tester of the operator's tools, at `4ade88f4`, on real processes.

**How it showed.** It did so for 11 s, though a block had been finalized by only three of four.

**Cause.** It went by a round that is counted late on purpose, so that slow votes are not called missed.

**Fix.** The others' votes so far in the round that has just ended must be a quorum too.

**Cost.** A late vote, or the first round of a set, delays a "safe".

**Test.** `HealthTest.aNodeMayNotStopOnceABlockIsFinalWithoutTheLastSpareMember`.
