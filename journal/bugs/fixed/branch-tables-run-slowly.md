# `table-loop-stays-interpreted` and `split-table-is-slow`: a `br_table` could stop a Kestrel

**Found by** a tester of [the splitting of functions](large-function-stays-interpreted.md), at `6b1ebd7d`. Rank 2. With either, a real node made no block in 2 of 2 runs, and 20 of 20 in the control. Only a genesis or the council can bring such a program.

**Causes.**

- The JVM's interpreter does not count a `tableswitch` that jumps back, so a loop with no other way round was never compiled. That was so at `5d4a5efb` too.
- C1 tries a table's cases one by one. With 3,900 that was 15 times slower than under C2, from which [programs are now kept](../open/hot-program-gives-wrong-root.md).

**Fix.** A case that repeats a loop goes through a `goto`. A table is halved by comparisons until at most 16 cases are left.

**Tests.** `LargeFunctionsTest` and `WorstCaseTest`. The latter had asked for one method of at least four bytes a case, to show that the table was there. It now counts the cases. `ProgramTest` takes every case of a long table.
