# An interpreter as a second opinion

**Problem.** The JIT has [changed a program's result](../../bugs/open/hot-program-gives-wrong-root.md) twice. A node then rejects a sound block, and reports a divergence that blames the other client.
The [second run](confirming-a-rejection.md) of a rejected block compiles the program afresh, but with the same compiler and the same JIT, and one of those faults depended on what the JVM had run before.

## When to run it

The interpreter takes 4 to 9 times as long as compiled code on [real runtimes](large-programs.md#the-outside-test), about 6 ns for each unit of fuel. A block that uses all its fuel would take it over ten seconds.

| Option | Why not, or why |
|---|---|
| On every rejection | One faulty author could keep a core of every node busy |
| On every block | It would catch a wrong acceptance too, at several times the cost of all programs |
| Tell consensus of no rejection until the block is backed | A bad block would have no verdict for ever, and would hold up the order of execution and the backups |
| **When a block is both rejected and backed (F10)** | Over f members stand behind it, so an honest one disagrees with this node |

A block mostly gets its verdict before its votes. So there are three ways in, and one run serves them all:

1. It is backed by the end of the second run. The verdict then waits for the interpreter.
2. Votes back it later, which is D2's alarm. The interpreter runs in the background. Until then the rejection has only kept this node from voting for the block.
3. A justification covers it. Consensus stops signing at once, and its status says `diverged`, but nothing is saved or reported before the interpreter agrees. The same holds at each later start.

## What a difference does

| Option | Why not, or why |
|---|---|
| Take the interpreter's verdict, and go on | Two runs on one machine differ, and nothing shows which is right. Bad memory looks the same |
| Stop, as for any local fault | A supervisor restarts the node, the JIT begins anew, and nobody hears of it |
| **Stop, and leave a report that raises the alarm at each start** | The restart forgets the rejection (D1), and the operator still hears |

A block that compiled code wrongly *accepts* gets no second opinion. Other nodes reject it.

## The interpreter

It shares the validator, the memory's bounds and the host with the compiler, and has its own arithmetic, loads, stores, branches and metering. It charges each instruction singly.
Its unsigned comparisons are arithmetic, since merged comparisons are what the JIT got wrong. `block`, `loop` and `end` leave no step behind: they cost no fuel, so a thousand nested blocks in a loop would otherwise take unpaid time.

## A generator that can find an engine's bugs

Six bugs were planted in [the prototype of an x86-64 compiler](large-programs.md#the-engine), one at a time. The 230 call vectors caught none, and 600 hot programs one. The older generators draw trees of expressions, so no operand ever waits under a write to a local.
`StackFunction` draws an instruction at a time. With `bin/lab diff --stack-programs 500`, seed 1, at `490f3aee`, the sound prototype agreed with Kestrel, and each bug showed:

| Planted bug | Programs that agreed before it showed |
|---|---|
| `local.set` overwrites a local whose old value still waits | 10 |
| A result goes into a register that the instruction still needs | 126 |
| A result goes into a local whose old value still waits | 16 |
| A call does not restore the third waiting operand | 10 |
| The loop that zeroes locals misses the last | 11 |
| An offset of 2^31 or more is not checked | 30 |

About half of these programs return. The rest trap.
