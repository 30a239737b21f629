# `hot-recursion-ends-ordo`: Ordo exited on a valid program once that was hot

**Found by** a tester of programs, at `4ade88f4`.

**How it showed.** A program of 2 kB had a function with 120 locals inside 100 nested loops, which called itself 250 deep, within P10's limit. Ordo ran block 1, and ran out of stack in the next.

**Cause.** Ordo allows 32 bytes of stack for each unit of P10. V8 11 gives a huge function to a quicker register allocator, whose frames grow with locals times loops. P10 counts their sum.

**Fix.** Ordo turns that allocator off. V8 12.4, in Node.js 22, no longer has it.

| Option | Why not |
|---|---|
| Run the call again, unoptimized, after an overflow | The overflow can come within a host function, and leave its work half done |
| Never optimize | It is one switch for all of WebAssembly, so signatures and every ordinary block would pay. Not measured |

Each row is one run with Node.js 20, at the greatest depth, with every function optimized at once. The times are CPU time.

| Function | Before | After |
|---|---|---|
| 120 locals in 100 loops | Overflow, 0.4 s | Sound, 0.4 s |
| 500 in 400 | Overflow, 4.6 s, 229 MB | Sound, 12.9 s, 440 MB |
| 1,000 in 900 | Overflow, 25 s, 742 MB | Not done in 40 s |
| 1,000 locals, and 3,500 branches | Sound, 0.8 s | Sound, 2.5 s |
| 3,000 values that could be kept across a call | Sound, 0.7 s | Sound, 0.7 s |

**Test.** "many locals in nested loops…", in Ordo's `large.test.ts`.

**Cost.** Optimizing such a function takes about three times as long, in the background. That work [still has no bound](../../decisions/ordo/ordo-large-programs.md#what-is-not-bounded). We have no proof that the other allocator keeps within P10 for every program.
