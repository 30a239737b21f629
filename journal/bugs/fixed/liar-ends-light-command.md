# `liar-ends-light-command`: one null ended `kestrel light`

**Found by** a tester of the light clients, at `5d4a5efb`, on real processes. Rank 2.

**How it showed.** A proof with a null in it gave a stack trace, and the next node was never asked.

**Cause.** Only five kinds of exception counted as a node's failure.

**Fix.** Every kind does (L6). It costs nothing.

**Test.** `light-misled.test.ts`.
