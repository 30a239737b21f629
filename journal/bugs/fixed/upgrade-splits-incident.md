# `upgrade-splits-incident`: the upgrade to version 5 split a group of offenders

**Found by** a tester of `141c7524`, the mend of [`cheap-heads`](../open/cheap-heads.md), which caused it. This file was written later, from the history.

**How it showed.** A third of the members, some reported before the upgrade and some after it, kept most of their stake.

**Cause.** Version 5 puts incidents on a grid, and forgot version 4's open one once its offenders had lost their seats.

**Fix.** Since `0976b31f` that incident stays open for a quarter to half of a lock, and no later offender can prolong it.

**Cost.** For that time an offender can belong to three incidents. `checks/clients/limits.test.ts` bounds the fuel.

**Test.** `runtime/test/incidents.test.ts`, "it stays open for a while after its offenders have left, and nobody can prolong it".
