# `crowded-tree-hides-double-seal`

**Found by** reading, and listed in [known-faults](known-faults.md).

**Cause.** A double seal was reported when the second block became live, and a crowded tree takes only one of each author and slot.

**Fix.** It is reported once the second header has passed B3, whether or not the tree takes it. The first block is marked, so a header that goes on waiting is reported once. That costs nothing.

**Test.** `AdmissionTest.aCrowdedTreeReportsADoubleSealThatItDoesNotTake`.
