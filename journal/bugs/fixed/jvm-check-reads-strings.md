# `jvm-check-reads-strings`: a later flag gave programs back to the faulty compiler

**Found by** a review of `7cca5b06`. With `-XX:CompileCommand=MaxNodeLimit,*::*,80000` the node started, and C2 compiled a loop in the package `program`.
With `-XX:-TieredCompilation` nothing compiled it, and 0.12 s became 26 to 33 s.

**Cause.** `JvmCheck` looked for three strings on the command line. The last command that matches a method wins.

**Fix.** It asks the JVM for the values in force, from whatever source. It allows only the kinds of compile command that cannot undo ours, and refuses files of commands or directives,
any mode without the simple compiler, JVMCI, and any JVM but HotSpot. `-Xint` and `TieredStopAtLevel` stay allowed: they are slow and right, and the differential tests use them.

**Not chosen,** by argument: to heat a probe in `program` at each start, and see who compiles it. That shows only that C2 has not come yet, delays every start, and misses a command that names one method.
`HotProgramsTest` does that once, for the shipped flags.

**Test.** `MainTest.refusesAFlagThatUndoesItsOwn`.
