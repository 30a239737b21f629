# A cheap return

**Problem.** [A restarted validator](a-quicker-start.md) took 8 to 10 s to vote, with both of its cores full, and 44% of that CPU was the JIT's.

- The start cache's profiles undid [our thresholds](../node/starting-together.md). A method that the rehearsal had optimized went to the optimizing compiler at its first report, after 2,048 calls, or 256 in the scaled packages. The reports now come at about our thresholds.
- The JVM matches each `CompileThresholdScaling` pattern as text, whenever it weighs a method. That was 7% of a start, so six of the least useful have gone.
