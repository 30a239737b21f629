# `empty-loops-stop-ordo`: loops that cost no fuel cost Ordo minutes

**Found by** a tester of the operator's tools, at `c66272a4`. Rank 2. Only a genesis or the council can bring such a program.

**How it showed.** A loop passed 1,350 empty `loop end` pairs in each turn. Ten million fuel took Ordo 5,061 ms, against 6 ms with no pairs. The results were right.

**Cause.** `loop` costs no fuel (P9), but at the head of each the meter tests the fuel, and V8 its stack.

**Fix.** Before metering, a loop that no branch names becomes a block. Loops that begin with no fuel between them share one head, since a branch to any of them does the same (`sandbox/loops.ts`).
So fuel is spent between any two heads. The first rule alone would have left 63 nested loops that one `br_table` names.

**Cost.** One more pass over a program when it is compiled.

**Tests.** `ordo/test/loops.test.ts` counts the loops that V8 is given, and compares 2,000 random programs with what V8 makes of them unchanged.
