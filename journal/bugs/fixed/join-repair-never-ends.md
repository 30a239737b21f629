# `join-repair-never-ends`: a join that could not finish never said so

**Found by** arithmetic, in [joining](../../decisions/node/joining.md).

**Cause.** A join that outlasts its pivot sweeps the state again for what has changed. If each sweep outlasts a pivot too, that never ends. Nor did a join whose peers stayed connected and served no state.

**Fix.** It gives up after 16 such sweeps, or after 90 s with nothing served, says which it was, and keeps what it has.
No rule can make it succeed while the state changes faster than the link carries.

**Cost.** A sweep that outlasts a pivot takes over 25 minutes on the default preset, so giving up takes at least seven hours there.

**Tests.** `StateSyncTest.aJoinGivesUpIfEverySweepOutlastsItsPivot` and `aJoinGivesUpIfNoPeerServesAnyState`.
