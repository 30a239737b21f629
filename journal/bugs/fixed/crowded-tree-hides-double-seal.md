# `crowded-tree-hides-double-seal`

**Found by** reading, and listed in [known-faults](../../runs/known-faults.md).

**Cause.** A double seal was reported when the second block became live, and a crowded tree takes only one of each author and slot.

**Fix.** It is reported once the second header has passed B3, whether or not the tree takes it. The first block is marked, so a header that goes on waiting is reported once. That costs nothing.

**Test.** `AdmissionTest.aCrowdedTreeReportsADoubleSealThatItDoesNotTake`.

## In Ordo

**Found by** Ordo's author, at `c66272a4`, by reading. Ordo takes two blocks of each author and slot, but missed a double seal in two ways.

| Cause | Fix |
|---|---|
| An author's blocks for far slots share their places. Once those were used up, a second seal was not compared with the first | Each header that passes B3 is compared, whether or not the tree takes it |
| First headers are kept in a cache of 8 MiB, so about 130 large ones pushed out that of a live block | Their hashes are kept apart, and find the live block |

**Cost.** A pair of seals that the program refuses is validated each time that it comes, in its sender's turn.

**Left.** If the tree took neither block, there is no report. X12 asks for one only from a node that holds both.

**Tests.** The last two of `reports.test.ts`.
