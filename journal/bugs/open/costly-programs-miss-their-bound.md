# `costly-programs-miss-their-bound`: a block of one costly thing takes over 3 s (open)

**Found by** `bin/attack costly-programs --seed 3301`, at `f01af494`. Rank 3. The clients agreed on every block. It takes a program that the council has enacted, and that spends all of a block's fuel so.

| Median, s | Four cores | Three | Three, `5d4a5efb` | Three, just after that |
|---|---|---|---|---|
| Kestrel, branches that cannot be predicted | **3.1** | **3.4** | 2.6 | **3.6** |
| Kestrel, divisions | 1.5 | 1.4 | 0.9 | 1.5 |
| Ordo, the same branches | 1.4 | 1.5 | 1.4 | 1.4 |
| Ordo, bad sr25519 signatures | **3.8** | **3.2** | | |
| Ordo, bad Ed25519 signatures | 2.9 | **3.3** | | |

Each column is one run, on a machine whose other cores were busy. The last three ran at `d05d9004` unless they say otherwise, and the last two had only the first two programs.

**Kestrel's miss is new.** Run in turn on the same cores, `5d4a5efb` met the bound, and Ordo's times did not move. Programs have since been [kept from the JVM's optimizing compiler](hot-program-gives-wrong-root.md#cost), which gave wrong roots.
That slowed every tight loop that was measured then, so we take it for the cause. We did not bisect.

**Ordo's is old.** A check costs 250,000 or 300,000 fuel, so this block holds about 10,000, and 3 s allows 0.3 ms for each. Ordo takes just about that. It [missed the bound before](../../../docs/results/attacks.md), and met it by 61 ms on a machine to itself.

**Why it is left.** Letting that compiler back would trade a late block for a fork. Higher prices would change the fuel of old blocks, and so their roots. What remains is work on speed. The bound stays.

**Test.** That command. It cannot be an expected failure, since each miss is within a third of the bound, and so depends on the machine.

## Other open bugs of speed

These have no expected failure either. Nothing in them is wrong but a time, and [no test judges one](../../../CONTRIBUTING.md#how-we-write).

| Known issue | What shows it | Why it is left |
|---|---|---|
| A block of endless loops takes Kestrel about 1.6 s | [`bin/lab bench import`](hot-program-gives-wrong-root.md#cost) | It is the price of the same mend |
| The first costly block of its kind can take six times as long as one of transfers | `bin/attack costly-blocks`, in its worst times | We think that it [waits for the compiler](../../decisions/execution/fuel-prices.md#slow-signatures), and warming that would slow every start |
| Reads beside 500 indexers are slower than at `25bae47e` | [`bin/lab bench rpc`](../../../docs/results/serving.md) | It is not traced, and no answer was wrong |
