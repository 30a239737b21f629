# `cheap-offenders`: 13 TSR raised a lone offender's loss to everything

**Found by** the review that listed the bugs of `eb5758e0`.

**How it showed.** A stranger won one spare seat again and again with the least stake, and signed twice in it. A member that had slipped once then lost 100% of 1,000,000 TSR, and not 0.06%.

**Cause.** The penalty counted heads, and one seat gives one head in each epoch.

**Fix.** An incident keeps the sum of its offenders' stakes, and the others add no more to a lone offender's penalty than they staked themselves. With equal stakes nothing changes.

**Cost.** `Staking.Incidents` grows by 16 bytes, so every genesis must be made again. One great stake that offends together with many small ones now loses at most what those staked.

**Test.** `runtime/test/slashing.test.ts`, "cheap offenders raise a lone offender's penalty by no more than they staked".

**A second reader** found that the bound holds for a lone slip, [but not for two](../open/cheap-heads.md).
