# `large-function-stays-interpreted`: the JVM never compiles some valid functions (open)

**Found by** a tester of [the ban on the optimizing compiler](hot-program-gives-wrong-root.md), at `94237711`, on real nodes. Rank 2.

**How it showed.** With a loop of 2,000 `clz` in `end`, and slots of 1 s, a Kestrel made no block in 4 of 4 runs. `5d4a5efb` made none in 2 of 3. Ordo made every one. Only a genesis or the council can bring such a program.

**Cause.** C1 first compiles a method with counters, and runs out of virtual registers on these. The method then stays in the interpreter, at about 2 s for 100 million fuel. C2 used to take some of them, so the ban made two shapes 8 and 11 times slower.

**Options,** in ms for 50 million fuel, one run each on shared cores:

| | 2,000 `clz` | 2,500 `eqz` | 4,000 `eqz` |
|---|---|---|---|
| Nothing | 1,159 | 1,145 | 1,009 |
| No counters for inlined calls | 128 | 1,091 | 1,030 |
| Inline none of `Arithmetic` | 218 | 95 | 1,070 |
| No counters at all, which the JVM offers only for the whole process | 266 | 90 | 152 |

**Fix, in part.** The four instructions of one byte that can follow one another are not inlined. That takes back the two shapes which the ban had slowed. Each now costs a call, which was not measured alone.

**Still open.** The densest functions, and those with very many locals or operands, stay interpreted as they did before. Splitting long functions into several methods has not been tried.

**Test.** `LargeFunctionsTest`, whose longest case is expected to fail.
