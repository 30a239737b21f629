# Programs as ordinary compilers write them

**Problem.** We added 164 lines to the Rust template: assets, an order book and a pool. All 13 first builds were refused, over two versions of Rust and three levels of optimization.
Ten had a function above 4 KiB, and the refusal did not name it. The standard library's `sort_by_key` has 21,459 bytes at level 3, and no user can split that. Three failed on floats that a parser holds and never reaches.
The replacements for `memory.copy` and `memory.fill` used half the order book's fuel.

Unless it says otherwise, a figure here is CPU time on a crowded machine, where repeats differed by up to twofold.

## The engine

Each had exact metering. The first trial was on `7cca5b06`.

| | JVM bytecode | Our own x86-64 | An interpreter | Chicory 1.7.5 | GraalWasm 25 | V8 |
|---|---|---|---|---|---|---|
| A transfer's two calls, µs | 7.5 | 2.5 | 33 | 43 | 680 | |
| The order book, 14 million fuel, ms | 5.9 | 1.0 | 49 | 5.1 | 141 | 1.2 |
| A tight loop, ns a fuel | 0.28 | 0.14 | 3.4 | 0.18 | 2.2 | 0.09 |
| A host call, ns | 3 | 55 | 39 | 11 | 70 | 7 |
| Compiling Polkadot's runtime, s | 3.4 | 0.9 | 0.6 | 21 | 2.3 | 2.6 |
| A real node's block of endless loops, ms | 2,221 | 578 | | | | |
| Dependent loads over 16 MiB, ns a fuel | 51 | 50 | | | | about 50 |

**We kept the compiler to JVM bytecode.** The one to x86-64 is the fastest, and no JIT touches its output. But a program's own code is about a twentieth of a transaction's cost, and ordinary blocks took the same time on both.
A bug in it could corrupt the heap, where one in ours throws, and it leaves arm64 to the interpreter. It is `c6fb101e`, and `ff1db6a9` removes it.
Chicory and GraalWasm are slower, and rest on a speculating JIT, which is [the fault that we have met twice](second-opinion.md). We found no Wasmtime from its makers for Java.

No engine bounds the worst block: the last row is 100 s of one. Only the council can bring such code, so `kestrel rehearse` reports the time for each unit of fuel.

### Fuel in a local

A straight run used to add its fuel to a field of the instance. It now increments a local, which goes to the instance before a call or a return. That change alone, in ns for each unit of fuel, with two runs of each:

| | In a field | In a local |
|---|---|---|
| An empty loop | 0.46, 0.61 | 0.32, 0.32 |
| A loop with a `br_table` | 0.69, 0.68 | 0.65, 0.57 |
| A tight loop of arithmetic | 0.12, 0.20 | 0.12, 0.12 |
| 1,000 calls | 0.47, 0.49 | 0.47, 0.47 |
| A transfer's two calls, µs | 3.94, 3.92 | 3.84, 3.82 |

**A wrong guess.** The first trial promised 0.28 to 0.11 for the tight loop. But it was measured against a check after every run, and letting the field owe its fuel had since taken most of that gain.

### Modules of 4 MiB

| What broke | What we did |
|---|---|
| An object for each instruction: one real runtime did not compile in 128 MB | A body is read again when it is compiled or first interpreted |
| One function can have more constants than a class | Its pieces go in classes of 16. Its draft is never written: that overflowed too, which a generated worst case found |
| Finding one of 2,600 pieces, or of 4,096 slots, case by case | Halving, in two levels of methods |
| The splitter's five passes, with switches on interfaces: 5.3 s for 4 MiB of `clz`, and 5.8 for loads | One pass, by opcode, and method references kept for each instruction: 2.6 and 2.5 s |
| A probation compiled the new code again, in the block | It takes the cache's, which began when the upgrade was scheduled. A block that enacted 4 MiB took 0.24 to 0.38 s |
| A start, a rehearsal or the second run of a bad block would compile all of it | Each part of 16 KiB is compiled when it is first reached, and a node does the rest in the background |

`lab bench compile` times the first call of 14 worst cases in a heap of 1 GB, by the clock. On a quiet machine [one of Kestrel's 42 runs](../../../docs/results/programs.md#compiling) took over the 5 s that we aim for. While other work shared its cores, it took up to 8.4 s.
With all of these changes, a transfer's two calls took 3.21 µs (3.12 to 3.36), against 3.20 (3.14 to 3.26) before, in five alternating runs with a stand-in host.
We have no such comparison of whole blocks. In the one attempt, `lab bench import --accounts 100000 --blocks 100 --paced 36` hung on the new build in all three runs. Run again alone, it failed with "the node did not author in slot 98", and with no wrong root.
The changed program gives another genesis hash, and so another schedule, in which the lab skips slots 93 to 96 just before that turn. We think that the node then still listens (S6.2), while `ChainRun.isTurnToBuild` looks only at the block's own gap. That is not proven or mended. With `--seed 2` it passes.

The floor is far below: the x86-64 trial compiled its worst 4 MiB in 1.0 s. What remains is the JDK's class-file library, whose copying of instructions and stack maps are about 45% of the samples.

**Parts side by side.** Whoever needs a part now starts the next two as well, on other threads. On a crowded machine, twice each and in turn, the first call of the selects fell from 3.96 and 4.20 s to 2.72 and 2.74, the tables from 4.18 and 4.60 to 2.68 and 2.72, and the calls from 3.75 and 3.50 to 2.59 and 2.68.
The price is up to three busy cores while a new program is prepared, and two parts that a short-lived process may never run. Compiling all parts at once would take a voting node's cores, and was not tried. The JVM still verifies each class on the caller's thread.

## Version 2

| Option | Why not, or why |
|---|---|
| Raise P6 | An old call that aborted on an oversized program would succeed, and change its block's root |
| A prefix before the module | Every reader of custom sections would need to know it, in old programs and light clients too |
| **A mark in place of WebAssembly's version** | Version 1 refuses it, and every offset stays |

The limits come from eight real runtimes. Their largest function has 192,047 bytes, and they reach 6,991 functions, 273 locals, a nesting of 534, 23 parameters, a table of 1,366 and 22 pages. 4 MiB is already the limit of a stored value, so the trie and sync need no change.

**A wrong guess.** We took compiling to be linear in size. In Ordo one valid function of 1,024 locals and 35,000 blocks took 1.5 s and 1.1 GB, and one with 65,000 waiting operands over 6 s. So P13 also bounds a function's height, and its locals times its branches. The heaviest real function has about 85% of the limit, and the heaviest module about half.

### Stopping an old node

| Option | Why not, or why |
|---|---|
| Store the code in dispatch, by an extension | An old node aborts the call, and takes the block to another root. Its own blocks would then be invalid to the rest |
| Only in `end` | An invalid program, or too little fuel, would leave no block, and an old author would halve its blocks while the transaction is pooled |
| **In dispatch, after an empty call of the extension in admit** | An old node neither pools the transaction nor takes its block |

Admit makes that call only while a chunk is stored, and a batch cannot upload. Otherwise any stranger could stop the old nodes. A Kestrel of 0.2.0 followed 16 uploads, rejected the scheduling block by `admit`, and stopped. On the new build it resumed.

Enacting 4 MiB takes 254 million of `end`'s 400 million fuel, and the costliest election 149 million. Together they would have left no block, so `scheduleUploaded` refuses that pair. All members share 16 chunks: one member could spoil them, but one can already cancel an upgrade.

## The outside test

We took test files of <https://github.com/smol-dot/smoldot> at `82b4cf1f`, which stay out of this repository. A script gave each module the mark and X1's exports, dropped its custom sections, made arithmetic on floats a trap, and sent its imports through two of H1's to a small Polkadot host on Kestrel's own trie and sr25519.
Three are above 4 MiB, so the test raised that one limit. All eight met every other.

Both engines gave the same output and the same fuel for `Core_version` and `Metadata_metadata`, in 12 compiled and 4 interpreted calls of each.

| Runtime | MB | Compiling, s | Fuel of the metadata | Compiled, ms | Interpreted, ms |
|---|---|---|---|---|---|
| Polkadot 9160 | 4.7 | 3.2 | 39,966,776 | 28 | 264 |
| Westend 9300 | 5.7 | 3.1 | 31,131,075 | 26 | 156 |
| The validation fixture | 5.4 | 3.3 | 31,856,437 | 43 | 167 |
| Polkadot Coretime | 3.6 | 2.2 | 16,485,974 | 14 | 92 |
| Kusama Coretime | 3.1 | 2.5 | 14,576,821 | 14 | 97 |
| Polkadot Collectives | 3.2 | 2.9 | 14,185,038 | 20 | 149 |
| Swanky | 2.6 | 3.0 | 10,593,921 | 10 | 52 |
| The node template | 0.5 | 1.2 | 5,695,488 | 10 | 50 |

Swanky also executed four blocks of its development chain, and the runtime itself checks each root. They took 29,338,712, 57,227,416, 11,614,802 and 11,592,040 fuel on both engines. With one bit of a root flipped, both aborted.
We ran no block of Polkadot, and none of this on Ordo.

## As a user

The ledger was built again with Rust 1.96 at level 3, with every `#[inline(never)]` and other splitting taken out, `to_uppercase` put back, and a query that parses floats. It has 162 KB.
It was enacted on two Kestrels, an Ordo and a pair. Seven of its own transactions made two assets, minted, placed, matched and cancelled orders, and all five nodes gave the balances that we had worked out. The query aborted on a float, and answered for an integer.
We built it with no outside crates, since that machine could fetch none.

On that network a program of 4,188,232 bytes had been uploaded and enacted before. A new node joined, the light client read a balance, and another 4 MiB was rehearsed on both clients. The first rehearsal failed, since the operator's listener took requests of only 2 MiB.

`lab/scenarios/large-upgrade.toml` enacts 3.5 MB while 3 of 10 validators restart. One run, with all ten on three cores, lost nothing, and the history checker found no violation. Finality paused for 3.9 slots of 2 s.
The other seven were exactly a quorum, and Ordo took up to 3 s for that block, since it prepares a program at its first call. Kestrel took 0.5 to 0.8 s. The checker at first could not read the mark, and judged the same record once it could.
