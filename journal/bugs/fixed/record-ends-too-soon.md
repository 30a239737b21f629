# `record-ends-too-soon`: the lab judged a slow run on part of its blocks

**Found** while staging [`load-jump-never-recovers`](../open/load-jump-never-recovers.md), at `451bfa6d`.

**How it showed.** All 35,046 payments were final, and yet the checker gave 105,282 violations. The record had 26 blocks, where 100 were final.

**Cause.** At a run's end the lab waited 5 s for the blocks that it was still fetching, however many they were.

**Fix.** It waits for as long as one up to the head of that moment comes in every 5 s. No check or deadline of a scenario has changed.

**What failed.** At `bb484951` new blocks counted too. A rehearsal whose fetches never all ended then ran for eleven minutes, until we stopped it. By reading, no fetch hung. After the run's end the lab still hears of blocks as a peer, and waits 1 s before it asks for a block that no node's RPC has named. With slots of 1 s, the next fetch had always begun before the last one ended.

**Cost.** A slow run ends later.

**Test.** `RunnerTest.aRunEndsOnlyOnceItsRecordHasStoppedGrowing` and `aRunEndsThoughItsChainGoesOnGrowing`.
