# Compiling programs to JVM bytecode

A block makes 4,000 calls, each on a fresh instance, and which programs are valid is consensus. **Early experiment**,
on a loop of 42 instructions with fuel:

| Engine | ns an iteration | Against it |
|---|---|---|
| Chicory's interpreter | 703 | It wrapped an address that should trap, in 32 of 1,140 cases |
| Chicory's compiler | 3.3 | It falls back to that interpreter, and validity would follow a dependency's version |
| **Our own, on the JDK's class-file API** | 2.5 | We must show that every valid program compiles |

This page is of version 1. [Version 2](large-programs.md) splits functions and classes further.

## Every valid program compiles

The JVM has three limits that a valid program could otherwise break.

- **65,535 bytes a method.** With operands on the JVM's stack, each branch must pop what lies under it, so a thousand
  branches over a thousand operands are quadratic. With all of them in locals, a one-byte `add` takes 16 bytes. So
  operands stay on the stack in straight code and are spilled before a jump. That bounds code at 15 bytes a byte; the worst
  of the nine shapes in `WorstCaseTest` gives 44,315. It also keeps the stack empty at loop heads, the only place where
  the JIT can enter a running method.
- **65,535 constants a class.** A module of distinct `i64` constants has more, so functions are dealt into classes by 64 KiB.
- **The native stack.** P10's 16,384 units need at most 2 MiB of interpreted frames. Calls run on threads with 64 MiB.

## Figures

One run on 4 cores of a busy AMD EPYC VM, in a 256 MB heap, from trial code that was not kept.

| | |
|---|---|
| Validate and compile the real program, 16 KB | 129 ms in a cold JVM, 22 the second time, 6.6 warm |
| Validate the worst 256 KiB modules | 4 to 6 ms |
| Compile and verify them | 61 to 439 ms, and at most 2.9 MB of classes |
| A call that does nothing, allocating its page | 5.7 µs |
| **The same, reusing the thread's page and zeroing it** | **0.57 µs** |
| 2,000 calls that overflow P10's stack | 51 ms |

Tracking dirty bytes could save only the last half microsecond, and would cost something on every store, so it was not built.

## What is still slow

A whole block's fuel, 1.6 billion, spent in one loop of a program written to be slow:

| The loop | Seconds |
|---|---|
| Divisions | 0.6 |
| Nothing | 0.9 |
| 1,300 dependent loads | 2.9 |
| 1,000 calls | 3.7 |
| 4,000 `clz` in a row | **30** |

The last is a miss. Both of the JIT's compilers give up on that function, out of registers and out of nodes, so it is
interpreted. The result is still right, and fuel still ends it. Only an upgrade can bring such code, and an upgrade can
already halt the chain, so we left it. The cure would be to split long straight runs into methods of their own.

## Bugs found

The first run of the spec's vectors found two in Kestrel, and none in the sandbox.

- A witness that lacked `:code` executed all the same if that program was in the cache, so a cache changed a result. The code is now read from every witness.
- A proof could name by hash an entry short enough to be written in place. The spec had been silent, and was amended minutes before.

The official test suite and Jazzer found none; [their counts](../../../docs/conformance.md).
