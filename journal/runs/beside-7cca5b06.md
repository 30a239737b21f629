# Timed beside 7cca5b06

The raw figures behind [docs/results](../../docs/results/network.md), and the runs that they replaced. [Later runs](beside-4ade88f4.md) replace those of `till.toml` and of one Ordo. Each benchmark had a VM of 32 AMD EPYC cores to itself.
"Old" is 7cca5b06, version 0.2.0. "Host wait" is the seconds for which the VM's cores waited for the host's during one run.

## `till.toml`

### At `afa24df7c`, seeds 6631 to 6633

| Median / p99 / longest, s | New, 6631 | 6632 | 6633 | Old, 6631 | 6632 | 6633 |
|---|---|---|---|---|---|---|
| At 2,000 a second | 0.646 / 0.922 / 1.09 | 0.606 / 0.875 / 0.94 | 0.622 / 0.885 / 1.03 | 1.45 / 3.77 / 4.30 | 2.10 / 4.61 / 5.61 | 0.98 / 2.57 / 3.28 |
| At 4,000 | 1.399 / 2.808 / 3.94 | 0.656 / 0.934 / 1.11 | 0.693 / 1.063 / 1.26 | 12.5 / 27.8 / 30.2 | 8.22 / 17.1 / 19.1 | 6.53 / 8.85 / 9.30 |
| In the crash | 0.751 / 1.420 / 1.77 | 0.681 / 0.981 / 1.20 | 0.697 / 1.052 / 1.26 | 14.9 / 27.5 / 30.5 | 13.3 / 15.9 / 18.5 | 5.32 / 7.29 / 7.70 |
| Finalized a second, at 4,000 | 4,106 | 4,001 | 3,997 | 3,237 | 3,477 | 3,691 |
| Orphaned blocks | 3 | 0 | 1 | 27 | 34 | 26 |
| Host wait | 380 | 8 | 38 | 80 | 234 | 4 |

Each run finalized about 620,000 payments, lost none, and passed the checker. At 4,000 a second, programs and the kernel took about three quarters of the cores in every run.
Seed 6631 failed its bound at 4,000 and was not run again. Its record went with the machine, so the host wait is all the evidence for a cause. The new version's host waits include 45 s of other benchmarks after each run.

### At `fa6b87e45`, seeds 6621 to 6623

| p99, s | New | Old |
|---|---|---|
| At 2,000 a second | 0.88, 1.19, 0.90 | 3.7, 3.2, 4.3 |
| At 4,000 | 0.99, 4.36, 6.46 | 76, never, 11 |
| Refused at least once, at 4,000 | 0, 42%, 51% | |
| In the crash | 1.28, 1.85, 3.57 | never, never, 14 |
| Host wait | 163, 474, 195 | 663, 1,330, 181 |

The three new records passed the checker.

### At `b34fa953c`, seeds 6611 to 6613

| p99, s | New | Old |
|---|---|---|
| At 2,000 a second | 0.91, 0.90, 0.89 | 9.0, 4.2, 4.6 |
| At 4,000 | 68, 2.6, 1.4 | 8.3, 80, 7.7 |
| In the crash | 51, 3.5, 4.2 | 8.9, 66, 7.1 |
| Host wait | 137, 32, 10 | 285, 571, 27 |

All six records passed the checker. On seed 6611 the new version refused 88% of the payments at least once at 4,000 a second. That seed was not run again.

## The full preset, `regions-53-calm.toml`

### At `afa24df7c`, seeds 7331 to 7333

[The results](../../docs/results/network.md#one-machine) have the table. Each run finalized about 40,000 payments in 23 blocks, and orphaned none.

| | New | Old |
|---|---|---|
| From 102 s: median wait, s | 4.04, 3.97, 4.00 | 4.34, 4.27, 4.27 |
| Longest | 7.31, 7.04, 7.25 | 7.52, 7.34, 7.46 |
| From 30 to 100 s: median wait | 4.12, 4.10, 4.15 | 4.48, 4.25, 4.34 |
| Longest | 7.30, 7.60, 7.39 | 8.06, 7.46, 7.76 |
| A Kestrel validator's cores | 0.202, 0.185, 0.197 | 0.218, 0.181, 0.188 |
| An Ordo validator's | 0.200, 0.186, 0.198 | 0.206, 0.181, 0.196 |
| The whole machine's CPU for a run, s | 2,532; 2,360; 2,528 | 2,452; 2,215; 2,314 |

Up to 100 s the two versions cost the same. After it the old Kestrel's cost falls, and on two seeds the new one's does not. Threads were not recorded, so the cause is open.

### At `920b2b56`

This has 600 keys in 50 validators, 35% Kestrel, three wallets' nodes and four quiet full nodes, in three regions. All start cold into the load. It ran at `920b2b56`, on a VM with 32 cores of an AMD EPYC.
Each cell has seeds 1, 2 and 3. The VM's host was very short of CPU during both runs of seed 2. Every run passed the history checker, and lost nothing.

| From 102 to 132 s, but for the first row | Target | Result |
|---|---|---|
| p99 from 30 to 100 s | 8 s | 7.04, 7.99, 7.15 s |
| p99 | 7.2 s | 7.14, **7.86**, 7.18 s |
| Slot start to finality, median | 1.1 s | 1.05, **1.62**, **1.11** s |
| A Kestrel validator's cores | 0.16 | 0.159, **0.195**, **0.162** |
| An Ordo validator's | 0.22 | 0.19, **0.23**, 0.19 |
| A quiet Kestrel's | 0.08 | **0.12**, **0.15**, **0.13** |
| A quiet Ordo's | 0.14 | 0.13, 0.12, 0.10 |

**Bold figures miss their target.** The window is five slots, and early: the JIT was still at work. Cores are the kernel's counts for each process.

- **Finality** waits for Ordo, which imports in 0.55 s while all nodes share the cores, where Kestrel takes 0.1 s. Building takes up to 0.1 s, spreading 0.11 s, and the two votes 0.4 s.
- **A validator's cores** go to [being woken for messages](../decisions/speed/cost-of-an-event.md#later-a-node-pays-for-being-woken), to signatures, and to the JIT.
- **A quiet Kestrel** is [still compiling](../decisions/speed/cost-of-an-event.md#the-closing-comparison) its faster check of signatures. We have not measured this commit in a later window.

## One Kestrel on 40 GB, at `d0e2cd2ae`

[The results](../../docs/results/member.md#on-a-state-of-40-gb) have the table. The machine allowed one run 15 minutes, so it measured for 700 s and not 1,800. The host wait was 1.8 s.
The state had 42,118,674,709 bytes, and took 25 GiB of disk. A payment wrote 3,112 bytes; we did not record which threads wrote them. No precommit or turn was missed.

- The slowest prevotes, in ms, with their places among the 1,740: 95 (270), 93 (502), 72 (1,479), 71 (725), 69 (2), 69 (149). So pruning, which starts near 515, did not show in them.
- The lab's own thread paused for up to 77 ms, which counts against the node.
- By thread, in µs a payment: admitting 60, the pool's checks 48, consensus 41, network 33, signatures 29, the fork-join pool 16, import 7.

## One Ordo, at `d0e2cd2ae`

It prevotes a block of 1,600 in 67 to 78 ms, where the target for 1,200 is 130, and misses none. Its main thread is within the target of half a core. Version 0.2.0 cannot keep up with this load.

```text
taskset -c 24-29 bin/lab bench member --client ordo --keys 10 --slot-millis 400 --cores 3 --seconds 30 --warm-up-seconds 30 --lead-seconds 10 --allow-late
```

| Times in ms, one for each run | `d0e2cd2ae` | 0.2.0 |
|---|---|---|
| Announcement to prevote, median | 78, 74, 67 | 496, 4,106, 837 |
| Slowest | 109, 123, 118 | 1,008, 11,274, 3,709 |
| Prevotes missed, of about 60 | 0, 0, 0 | 32, 60, 49 |
| Slot start to announcement, median | 88, 67, 64 | 169, never, 266 |
| Payments in its own blocks, median | 1,689, 1,645, 1,695 | 156, 338, 73 |
| Turns missed, of 12 to 15 | 0, 0, 0 | 0, 7, 4 |
| Main thread, cores | 0.40, 0.37, 0.35 | 0.96, 0.97, 0.97 |
| All threads | 1.78, 1.65, 1.55 | 1.75, 1.82, 1.81 |
| Peak memory, MB | 810, 817, 827 | 535, 558, 540 |

The two versions took turns, beside the run on 40 GB. The machine's cores waited 1.8 s in all for its host.
[The journal](../decisions/ordo/ordo-less-work.md) has each change's gain.

## `lab bench rate`, at `3e35be7e9`

[The results](../../docs/results/rate.md) have the table. The host waits, each with the run of `cost.toml` that followed, were 1.6, 1.1 and 0.8 s, and 1.4, 0.8 and 1.0 s for the old version.

| Cores, over the three runs | New | Old |
|---|---|---|
| RPC | 2.75 to 2.81 | 2.88 to 2.93 |
| Its sockets | 0.57 to 0.59 | 0.73 to 0.75 |
| The builder | 0.59 to 0.61 | 0.40 to 0.44 |
| Executing ahead | 0.47 to 0.49 | 0.25 to 0.28 |
| The pool's checks | 0.48 to 0.51 | 0.04 or less |
| Collecting garbage | 0.43 to 0.48 | 0.22 to 0.25 |
| Bytes written for a payment | 2,310 to 2,349 | 2,448 to 2,470 |

Earlier single runs gave 39,789 a second at `79b7f2e8`, with slots of 500 ms, 192 µs and a p99 of 4.3 s; and 38,438 at `8626a241`, with 400 ms, 190 µs and 4.6 s.
In the first, 172 blocks ran out of time, and the builder needed 16 µs a payment. So the p99 has grown by half or more since then, which we did not trace.

## `cost.toml`

| One figure for each run, on 16 cores | `3e35be7e9` | Old, in turn with it | `0d38a7a2a` | Old, beside it |
|---|---|---|---|---|
| Finalized a second | 3,742; 3,508; 3,741 | 4,007; 3,944; 4,179 | 4,002; 4,005; 4,001 | 3,895; 3,577; 4,325 |
| A validator, µs | 228, 230, 220 | 324, 308, 324 | 249, 179, 158 | 368, 289, 306 |
| of which admitting | 56, 55, 53 | 116, 109, 114 | 60, 47, 39 | 130, 100, 109 |
| the pool's checks | 32, 34, 33 | 36, 37, 36 | 25, 18, 18 | 33, 37, 29 |
| consensus | 25, 31, 26 | 27, 27, 27 | 30, 23, 22 | 30, 22, 25 |
| signatures | 20, 20, 19 | 43, 42, 39 | 23, 20, 20 | 43, 37, 40 |
| The wallet's node | 296, 374, 321 | 417, 388, 407 | 292, 213, 219 | 475, 376, 399 |
| of which RPC | 85, 130, 104 | 145, 133, 139 | 77, 59, 62 | 160, 129, 140 |

All twelve runs passed. The first pair at `0d38a7a2a` was slower in both versions, with a host wait of 6.6 s against 0.6.
The threads' figures are of 20 s, and the totals of a window of 30 s.

## Earlier runs of one member

### On a larger state

[The commands](../../docs/benchmarks.md#on-a-large-state) are those of this one, with `--accounts 20000000 --seconds 270 --warm-up-seconds 40 --cores 6`.

| One run of `274bf124f`: 5.9 GB, 270 s, direct reads | | Target, on 40 GB |
|---|---|---|
| Prevotes missed, of 670 | 0 | 0 |
| To the prevote: median, p99 and slowest, ms | 36, 82, 132 | |
| Written for a payment, kB | 2.7 | 3 |
| CPU for a payment, µs | 262 | |

States were pruned only in its last minute, so a longer run will write more. Three other networks shared the machine.

### With few peers

**A validator and a wallet's node both miss their targets for CPU, by far.** These are of `bin/lab run lab/scenarios/fast/cost.toml`, with heaps of 4 GB, taking turns in the same way on sets of eight cores.

| One figure for each run | `274bf124f` | 0.2.0 | Target |
|---|---|---|---|
| Finalized a second, of 4,000 offered | **2,884**, 3,944, 3,799 | 4,008, 3,737, 3,476 | |
| A validator, µs for each offered | 208, 241, 247 | 312, 304, 305 | 105 |
| The wallet's node | 381, 303, 309 | 401, 388, 393 | 170 |

Each run passed the history checker. We have not traced why most fell short of the rate.

### Ordo

It prevotes a block of 1,600 in about 92 ms, where the target for 1,200 is 130. Its main thread is within the target of half a core. **It missed a prevote and a turn in the run whose host was short of processor time.**

```text
bin/lab bench member --client ordo --keys 10 --slot-millis 400 --cores 3 --seconds 20 --warm-up-seconds 24
```

| Times in ms, one for each run | `d7189067`, with full inlining | `aaa3bdf2` |
|---|---|---|
| Announcement to prevote, median | 118, 93, 91 | 135, 102, 99 |
| Slowest | 577, 143, 139 | 633, 170, 168 |
| Prevotes missed, of about 40 | 1, 0, 0 | 1, 0, 0 |
| Slot start to announcement, median | 129, 99, 88 | 156, 86, 98 |
| Turns missed, of about 10 | 1, 0, 0 | 2, 0, 0 |
| Main thread, cores | 0.44, 0.40, 0.40 | 0.47, 0.44, 0.43 |
| All threads | 2.04, 1.77, 1.78 | 2.26, 2.00, 2.01 |
| Peak memory, MB | 963, 924, 943 | 1,269, 1,237, 1,228 |

The node had three cores. The two builds ran side by side, with four others, and the machine's cores waited 17, 9 and 19 s for its host. Neither has relay trees, and neither was timed beside 0.2.0 on that machine.
