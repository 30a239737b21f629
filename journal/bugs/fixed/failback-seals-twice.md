# `failback-seals-twice`: switching back from a standby sealed a slot twice

Found by a tester of the fix of [`failover`](../open/failover.md), on real nodes of both clients and on a pair, all honest.

**How it showed.** After a failover the links were switched back: the standby was cut off, and four slots later the old process, still running, was joined again.
It caught up, listened, heard nobody and sealed. The standby sealed the same slots alone, within its lease. That happened in 3 of 3 runs.

**Cause.** The spec's. A standby waits out the old process's lease, by `LOST_LOG` (S5), but nothing made the old process wait out the standby's.

**Fix.** A voting key is **passed over** (S4) if F is 16 slots old, and its node then finalizes by, or jumps past, a round later than any in which it voted. It seals nothing for 20 slots: the lease, and the time that it takes to listen. The rule has since grown into S4.1.

- After a shorter first absence the standby's own slot floor still covers its lease. After a second, [it did not](flapping-failover-seals-twice.md).
- A restarted key is silent, so it is not passed over.
- Nor is one whose node has just heard t members that were no further, as when a stall ends in which nobody finalized.
- A lying peer cannot stop all authors so. It takes a quorum's votes, and those who cast them are not passed over.
- The wait is on the timer, so no wall clock shortens or lengthens it.
- Each node of a pair goes by its own wishes. By its partner's votes, the one that caught up last would not wait.

**Cost.** A validator that was cut off or frozen for 16 slots or more, while the others finalized, leaves its slots to backups for 20 more. If such keys are all that the next set has, there is no block for that long.

**What was left.** The key could still [vote twice](failback-votes-twice.md), or seal twice after [several switches](flapping-failover-seals-twice.md). Both are mended.

**Test.** In `FailoverTest`, `aKeyThatWasPassedOverVotesButWaitsOutTheLeaseOfItsStandby`, and the three after it for who must not wait. `OutageStoriesTest` swaps the links on whole networks.
The vectors in `restarts.jsonl` that name S4 hold both clients to the rule, which Ordo has in `consensus/lease.ts`.

**A later tester** switched back once on real nodes, with each client and a pair as the old process, and saw no second seal in 6 runs; but when the links were switched back, forth and back, each time within 16 slots and resetting connections, both processes sealed one slot in 3 of 4 runs, since so short an absence passes nobody over.
And a pair's node that was frozen for 20 slots is passed over though its partner voted on, so when the partner then froze, a network of pairs alone made no block for up to 18 slots (4 of 4 runs). That is [mended](failback-stops-a-pair.md).

**A later tester** looked for a halt from this rule on networks of real Ordos, through 49 cuts, pauses and outages of 17 slots or more, with changes of epoch. Finality always came back within 6 slots once a quorum answered; no standby was run.
