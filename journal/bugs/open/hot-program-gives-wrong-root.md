# `hot-program-gives-wrong-root`: the JVM miscompiled valid programs

**Found by** a tester of agreement, at `5d4a5efb`, on real nodes. Rank 1.

**How it showed.** Under a valid program of integer arithmetic, a Kestrel validator finalized 15 of 15 blocks with a wrong root, and its Ordo follower diverged. [A second program](../fixed/second-hot-program-differs.md) differed too.

**Cause.** C2, the optimizing compiler of Temurin 25.0.3. Our bytecode is right: the interpreter and C1, the simple compiler, run the same classes to Ordo's result. There is more than one fault.

## What was tried

| Option | Result |
|---|---|
| Disable the intrinsics of `compareUnsigned` | Cures the first program, and not the second |
| That, and `-XX:-SplitIfBlocks` | Cures both. The finder's generator then found no difference in 50,265 programs |
| Eight small programs, written after the faults that OpenJDK describes in folding two comparisons | None differed, with or without the flags |
| A new generator, `lab diff --hot-programs`, that often compares one pair of values twice. Against `5d4a5efb` with **both** flags | **Seeds 101, 102 and 103 each differed,** after 219, 1,377 and 1,165 programs |
| Keep programs from C2 | Chosen |

Seed 101's program shrinks to one statement, whose core is `a >=u b ? 0 : b != a`. That has the shape of [JDK-8385157](https://github.com/openjdk/jdk/pull/31942), in which C2 merges a signed and an unsigned comparison of the same two values. We know of no flag for that, and did not confirm it on a patched JDK. Nor did we find which of the JDK's bugs the first two programs meet.

**A wrong guess.** With both flags that program came out right in a fresh JVM, three calls of three. After four other programs had run, it was wrong in eight of eight. C2 goes by the profile of `Arithmetic`, which all programs share. So whether a node is right can depend on what it has run before, and a clean search with the flags proves little.

## Fix

- `MaxNodeLimit` is 1 for a program's methods, so C2 gives up on each at once and C1 compiles it for good. `dontinline` on the one way in keeps it out of its callers. A directives file could say the same, but needs a path that every launcher must supply.
- Both flags stay, for Kestrel's own code. `Hash.compareTo` no longer compares one pair of words in two ways.
- No command starts without these settings (`JvmCheck`), be it from a checkout, the archive or the package. That includes the signer.

**What remains.** Kestrel's own code, its libraries and the JDK's still go through C2. That code is fixed, where a program is anybody's, and no differential run has shown it wrong.

## Cost

`bin/lab bench import --accounts 200000 --blocks 200 --paced 30 --interval-millis 300 --fork-depth 0 --costly 2 --deep-keys 4`, three runs of each in turn, on 4 cores of an idle AMD EPYC VM. Each figure is the slower of two blocks, in ms, with the median and range of the runs.

| Block | `5d4a5efb` | `556217db` |
|---|---|---|
| **Endless loops** | 388 (365 to 393) | **1,605 (1,523 to 1,743)** |
| Loops | 144 (113 to 155) | 250 (245 to 313) |
| Batches of clears | 69 (68 to 69) | 87 (84 to 101) |
| Odd signatures | 217 (213 to 231) | 249 (237 to 252) |
| Memory | 364 (336 to 368) | 378 (356 to 419) |
| The first after an upgrade | 193 (172 to 199) | 195 (182 to 225) |

The whole run took 73 s (69 to 108) and 77 s (73 to 122). The fast preset allows a block twice this fuel, so whoever pays for one of endless loops now delays a Kestrel by several slots, where it was under two. That is by arithmetic, and was not run.

Unsigned comparisons were then written out in `Arithmetic`. On shared cores, 2 billion fuel of one tight loop went from about 720 ms to 490, against 125 under C2 and 175 in Ordo. Keeping the fuel in a local variable is the next thing to try.

With every mend up to `a8e286f9`, the same command with `--accounts 100000 --blocks 150 --paced 24 --costly 1 --deep-keys 2` gave:

| | `5d4a5efb` | `a8e286f9` |
|---|---|---|
| Catching up from a cold start, blocks a second | 11.2 (10.4 to 11.5) | 9.1 (8.6 to 10.8) |
| A pooled block, median, ms | 40 (28 to 44) | 40 (38 to 42) |
| One never seen | 69 (60 to 76) | 79 (79 to 81) |
| One of endless loops | 416 (376 to 447) | 1,623 (1,534 to 2,040) |

**After the fix** over 96,000 hot programs agreed, half of them with the start-up cache: 59,620 at `556217db` (seeds 9101 and 9102), 24,333 at `64e4fd74` (9103 and 9104), and 12,423 at `a8e286f9` (9201 to 9216).

**Test.** `HotProgramsTest` runs all five programs on the shipped settings, and reads the JVM's log to see that C2 compiled no method of a program. All six cases fail on `5d4a5efb`. `MainTest` has the refusals.
