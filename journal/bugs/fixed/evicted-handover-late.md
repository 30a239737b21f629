# `evicted-handover-late`: a shrunken set stalled with 7 of 10 validators running

**Found by** the review that listed the bugs of `eb5758e0`.

**How it showed.** Three validators were away for six epochs, and came back just before three others failed. Finality stood still for 62 blocks. `evicted-handover.toml` passed only because its first outage had become too short to evict anyone.

**Cause.** The first three had been evicted, and 4 of the 7 that were left are no quorum.

**Fix and cost.** The set no longer shrinks by eviction: see [eviction-lowers-safety](eviction-lowers-safety.md).

**Tests.** `lab/scenarios/evicted-handover-late.toml` is the case as it was found. `evicted-handover.toml` adds two candidates, and fails unless two members are evicted. Both keep the bound of 13 blocks.
Both passed on seed 1. A first run of `evicted-handover.toml`, at the lowest priority on an overloaded machine, missed its 20 s for a restarted node to vote, since that JVM took 13 s to start.
The small form is "cutting members off never shrinks the set, so they can stand in for the next to fail", in `runtime/test/elections.test.ts`.
