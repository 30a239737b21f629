# `large-function-stays-interpreted`: the JVM never compiled some valid functions

**Found by** a tester of [the ban on the optimizing compiler](../open/hot-program-gives-wrong-root.md), at `94237711`, on real nodes. Rank 2.

**How it showed.** With a loop of 2,000 `clz` in `end`, and slots of 1 s, a Kestrel made no block in 4 of 4 runs. `5d4a5efb` made none in 2 of 3. Ordo made every one. Only a genesis or the council can bring such a program.

**Cause.** C1 first compiles a method with counters, and runs out of virtual registers on these. The method then stays in the interpreter, at about 2 s for 100 million fuel. C2 used to take some of them, so the ban made two shapes 8 and 11 times slower.

**Flags that were tried,** in ms for 50 million fuel, one run each on shared cores:

| | 2,000 `clz` | 2,500 `eqz` | 4,000 `eqz` |
|---|---|---|---|
| Nothing | 1,159 | 1,145 | 1,009 |
| No counters for inlined calls | 128 | 1,091 | 1,030 |
| Inline none of `Arithmetic` | 218 | 95 | 1,070 |
| No counters at all, which the JVM offers only for the whole process | 266 | 90 | 152 |

**A wrong guess.** `a0af39e1` kept four instructions from being inlined, and we took what remained for contrived. But 260 plain `if`s over 128 locals stayed interpreted too, as did 64 of 400 random large functions.

**Fix.** `JitBudget` weighs each function's calls, and its branches times its locals. `MethodSplitter` spreads a heavy one over small methods that share their locals in an array. The four flags are gone. No function of the shipped program is heavy: the heaviest weighs 18,789, the limit is 20,000, and the lightest of those 64 weighs 27,434. With the limit, none of 600 other random functions failed to compile.

| In ms for 50 million fuel, the sixth call, one run on shared cores | Before | After |
|---|---|---|
| 4,000 `eqz` | 1,038 | 6 |
| 260 `if`s | 495 | 88 |
| 63 nested loops with 600 branches | 547 | 52 |
| 230 loops in a row, which compiled whole and are now split | 24 | 82 |

**A new bug, `split-function-pays-for-whole-frame`.** At first each call made its own array, of up to 32 KB, for about 20 fuel. A tester of the fix, at `6b1ebd7d`, called a function that returns before its deep stack: 3,100 ms for 20 million fuel, against 9 ms at `5d4a5efb`, and a real node made no block. Each thread now keeps the arrays, and a call zeroes only the locals that it pays for.

**Cost.** That last row, and each function's code is generated twice. The weights are fitted to Temurin 25.0.3, and are no proof.

**Checked** with a build that split every function, at every label and then in pieces of weight 150. `lab diff --rounds 1 --programs 2000 --hot-programs 150` found no mismatch with Ordo in either.

**Tests.** `LargeFunctionsTest` reads the JVM's log, and `MethodSplitterTest` checks a result.
