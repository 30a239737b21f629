# Lanes that stay cold

**The problem.** In a rising load on crowded cores, two Kestrels of five never came to use [the signature lanes](signatures-in-lanes.md). An earlier run had shown one in four.

| ms of CPU a second, from 110 to 140 s | A node whose lanes were warm | One whose lanes were not |
|---|---|---|
| Warming them | 0 | 83 |
| Checking votes | 38 | 92 |
| Admitting payments | 87 | 135 |
| In all | 656 | 828 |

## The trace

Our first guesses were wrong: that the probe's wall clock misled it on starved cores, and that the JIT dropped the probe's requests as stale. The JIT's log showed this instead.

1. The field's product is too large for the quick compiler once it adds profiling, which is tier 3. That always fails, for want of virtual registers.
2. Usually the method is then still interpreted. The interpreter profiles it, and the optimizing compiler takes it from there.
3. But while over five methods wait for the optimizing compiler, the JIT first compiles without profiling, which is tier 2. That fits.
4. The only way from tier 2 leads through tier 3. So the method stays there, and makes an object for every vector.

A node warms its lanes when it has become busy, which is just when that queue is long. With `-XX:Tier3DelayOn=0` it happens in an idle process too.

## Options

| Option | Verdict |
|---|---|
| Make the product smaller | Not built. The next change to it could cross the limit unseen |
| Keep the quick compiler off that class, by a directive | Not built. It needs a file whose path every launcher passes, or a temporary one and JMX |
| Never put profiling off: `-XX:Tier3DelayOn=1000000` | **Chosen.** It holds for any method, and saves compiling many twice |

Tier 3 is slower than tier 2, so a start might have paid for that. In alternating restarts on crowded cores, the first vote came after 7.0, 7.1 and 8.3 s with the flag, and 8.7, 7.4 and 7.9 s without.
`LanesTest` keeps the optimizing compiler busy. Under its flags the product stuck in three tries of three without the change.
