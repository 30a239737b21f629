# `large-program-warms-slowly`: a large program stayed slow for hundreds of millions of fuel

**Found by** a tester of the operator's tools, at `c66272a4`. Rank 2. Only a genesis or the council can bring such a program.

**How it showed.** `end` spent 49 million fuel in 60 functions of 4,080 `clz` each. With slots of 1 s, a lone Kestrel finalized none of 30 blocks, where `5d4a5efb` finalized 25.

**Cause.** The JVM first compiles a method with counters, and drops them after 3,000 calls. Such code is large, and here slower than the interpreter, in which these functions had run until [they were split](large-function-stays-interpreted.md).
The counts are for the optimizing compiler, which never gets a program.

**Fix.** A program's thresholds are a twentieth of what they were, so it counts for 150 calls.

Seconds for that `end` in a conformance target, one run each, on shared cores:

| | Call 1 | 2 | 3 | 8 |
|---|---|---|---|---|
| `5d4a5efb` | 4.7 | 1.8 | 1.8 | 1.4 |
| Before | 5.1 | 3.4 | 3.4 | 2.4 |
| Not inlining `clz`, which mends only that instruction | 3.1 | 1.7 | 1.1 | 1.3 |
| **After** | 4.1 | 1.1 | 0.6 | 0.5 |
| 300 functions of 800, which are not split: before | 4.6 | 2.5 | 4.2 | 2.3 |
| After | 3.0 | 1.2 | 1.1 | 0.5 |

Lowering them for split functions alone would have missed the second program. The tester's real node now finalized 26 of 30, in one run.

**Cost.** Code that is seldom run is compiled too. The first call is still slow.

**Test.** `LargeFunctionsTest.codeStopsCountingWithinAThousandTurns`.
