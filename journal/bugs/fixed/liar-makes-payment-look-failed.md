# `liar-makes-payment-look-failed`: the JVM's exit code passed for a verdict

**Found by** a tester of the light clients, at `5d4a5efb`, on real processes. Rank 1.

**How it showed.** A node answered with 250 MB of empty lists. `kestrel light payment` exited with 3, "final but failed", for a payment that had succeeded.

**Cause.** Answers were bounded in bytes alone, and their tree took about 50 times as much heap. The JVM exits with 3 when it has none left.

**Fix.** Every command's answers have at most 40 MiB and 250,000 tokens (L6), but for the operator's own listener, which may send 256 MiB. The launchers turn that exit off for the two commands that give 3 a meaning. Any exception, and a want of heap, is the asked node's failure.

**Cost.** None that we know of.

**Test.** `light-misled.test.ts`, with a heap of 128 MB.
