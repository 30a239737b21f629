# Nodes that start together spend their time compiling

**Problem.** At 23b1be0, `crash-loop`, `old-disk` and `long-stall` missed their deadlines on VMs of 8 cores, where they had passed before. Nothing was signed twice
or answered wrongly: finality came back late. Each has 7 to 11 Kestrel nodes on the one VM, and starts many at once.

**Our first guess was only part of it.** We had left the start cache off those VMs. With it, `crash-loop` still took 14.1 s against 13, and `old-disk` failed on one seed of three.

**Nor was it the new code.** We killed 20 nodes together, twice, and summed the processor time of every thread over 75 s. One VM for each run:

| | Slower resumption, s | Kestrel's compilers, s | All of Kestrel, s |
|---|---|---|---|
| 1fb2378, which had passed on other VMs | 9.8, 13.9 | 162, 183 | 267, 298 |
| 23b1be0 | 10.6, 12.1 | 169, 178 | 288, 298 |
| Without huge pages | 10.5, 13.3 | 169, 170 | 286, 287 |
| Without the start cache's profiles | 13.7 | 182 | 318 |
| Two compiler threads | 11.1 | 157 | 284 |
| Compiler threads at a low priority | 9.7, 12.9 | 100, 107 | |
| Optimizing after 6 times as many calls | 9.3, 11.8 | 93, 102 | |
| After 20 times as many | 7.0, 9.0 | 64, 79 | |
| **After 6 times as many, and first compiling after 3 to 5 times** | **8.0, 8.6** | **71, 78** | |

So the slack had always been thin, and three fifths of a starting node's work was the JIT, compiling code that runs a few hundred times a second.

**Choice.** The last row (32e02e6). It saves as much as waiting 20 times longer, and delays less the optimizing of an import, whose code runs thousands of times a block.

The failed seeds then passed: `crash-loop` in 9.9 and 10.5 s, and `long-stall` in 38 s against 60. That is still not much slack on 8 cores.

**What it costs.** In [one long import run](../../runs/earlier-import-results.md) against the three before, the medians and catching up did not move. Code that has just become hot is slower for longer: the first block after
a restart took 575 ms against 485 and 505, the first after an upgrade 340 against 117 and 234, and a first block of loops 623 against 90 and 118. That run's last part also shared the VM with a simulation.
We would rather have finality back sooner.

Later the code that only transactions make hot [got about the usual thresholds back](../speed/cost-of-a-payment.md#unoptimized-code-and-waking-up).
