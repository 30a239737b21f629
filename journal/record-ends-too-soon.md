# `record-ends-too-soon`: the lab judged a slow run on part of its blocks

**Found** while staging [`load-jump-never-recovers`](load-jump-never-recovers.md), at `451bfa6d`.

**How it showed.** All 35,046 payments were final, and yet the checker gave 105,282 violations. The record had 26 blocks, where 100 were final.

**Cause.** At a run's end the lab waited 5 s for the blocks that it was still fetching, however many they were.

**Fix.** It waits for as long as one up to the head of that moment comes in every 5 s. No check or deadline of a scenario has changed.

**What failed.** At `bb484951` new blocks counted too. A rehearsal whose fetches never all ended then ran for eleven minutes, until we stopped it. Why they did not end is not traced.

**Cost.** A slow run ends later.

**Test.** `RunnerTest.aRunEndsOnlyOnceItsRecordHasStoppedGrowing` and `aRunEndsThoughItsChainGoesOnGrowing`.
