# Programs of 4 MiB on V8

This page describes Ordo's source. Kestrel's developers should not read it.

## The problem

Version 2 (P13) was first drafted with limits on size alone, in the belief that compiling is linear. Ordo does not choose its compiler, so we tried V8 on hostile functions of 256 KiB before the limits were fixed.
All figures are CPU time, of one run each on a crowded machine, with Node 20.

| One function | V8's first tier | Its optimizer |
|---|---|---|
| Straight code | 13 ms | 0.1 s |
| 1,024 locals, and 35,000 small blocks | 1.5 s, 1.1 GB | Over 6 s |
| 1,024 locals, and 25,000 loops | 1.1 s, 1.1 GB | Over 6 s |
| 65,000 pending operands, and 26,000 `if`s | Over 6 s | 57 ms |

The first tier copies the state of every local and operand at each branch, for about 20 ns and 30 bytes each. A module holds sixteen such functions. **So P13 limits height and weight.**

## What changed

The checker kept an object and a view for each instruction, and the meter built arrays of numbers. Now the checker keeps nothing, and the meter reads one function at a time and writes bytes.
A program is metered only when it is first called, since the node's own thread often wants only its exports.

| Module | Checking, ms | Metering | The same, with an object for each instruction | V8, all functions | Greatest memory, MB |
|---|---|---|---|---|---|
| 4 MiB of blocks, loads and stores | 193 | 477 | 1,709 | 382 | 216 |
| 4 MiB of `unreachable` | 126 | 1,026 | 3,265 | 295 | 148 |
| 4 MiB of fills, with 1,024 locals | 204 | 630 | 1,152 | 758 | 142 |
| 16,384 small functions | 210 | 519 | 715 | 136 | 106 |
| Loops, at the greatest weight | 56 | 203 | 339 | 762 | 442 |

Once warm, checking takes 6 to 40 ns a byte, against H9's 50 fuel. A list of the locals' types made a module of 9 kB cost 42 ms, so they are now filled into one shared array.

`memory.copy` and `memory.fill` become calls of two added functions, which charge and test. A test in place would be one more branch for V8, which the weight does not count.

**The stack.** A unit of P10 takes up to 32 bytes, so the frames take 4 MiB, where the node's own thread had under 1. Setting V8's flag in the running process had no effect, so the launcher gives it.

## What is not bounded

The optimizer is not linear even within the weights. With 1,024 locals set between 4,000 branches it took 24 s and 790 MB, and a function of 26,000 loops took over 40 s.
It runs in the background, only for a function that is hot, and changes no result. We know of no way to turn it off for one function. Like [the loop of cache misses](ordo-costs.md#what-was-not), only the council can bring such a program.

One thread [compiles `:code:next` for all](ordo-in-series.md), ahead of its enactment. Any other program is metered by each thread for itself, at its first call.
