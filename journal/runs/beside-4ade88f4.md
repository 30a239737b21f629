# Timed beside 4ade88f4

The raw figures behind the results for [the fast preset](../../docs/results/fast.md), [one member](../../docs/results/member.md) and [a restart](../../docs/results/overload.md). [The runs before](beside-7cca5b06.md) were beside 0.2.0.
Old, which is `4ade88f4`, and new took turns on an otherwise idle VM of 32 AMD EPYC cores. "Host wait" is the seconds for which its cores waited for the host's during one run. No run was repeated or left out.

## The musts

| | Must | Old | New | |
|---|---|---|---|---|
| Ordo's CPU for a payment, µs | 270 | 418, 436, 408 | 365, 334, 334 | **Missed** |
| Its missed prevotes of 73, at `--slowdown 2` | 5 | 73, 73, 72 | 73, 60, 30 | **Missed** |
| A Kestrel's start to its first vote, s | 7 | 13.7, 15.3, 13.1 | 9.5, 7.3, 7.5 | **Missed** |
| `till.toml`: the worst p99 at 4,000 a second, s | 1.3 | 1.01 | 0.95 | Met, by the old version too |

These runs were not profiled. Earlier ones show what stands in the way of [Ordo's CPU](../decisions/ordo/ordo-executing.md), [its prevotes](../decisions/ordo/ordo-behind.md#what-stands-in-the-way) and [the start](../decisions/speed/a-cheap-return.md).

## `till.toml`, at `7b3e37199`

Both versions' nodes ran under the lab and payments of `7b3e37199`.

| Median / p99 / longest, s | New, 8511 | 8512 | 8513 | Old, 8511 | 8512 | 8513 |
|---|---|---|---|---|---|---|
| At 2,000 a second | 0.615 / 0.879 / 0.938 | 0.615 / 0.868 / 0.945 | 0.606 / 0.866 / 0.952 | 0.614 / 0.875 / 0.939 | 0.614 / 0.874 / 0.965 | 0.609 / 0.875 / 0.948 |
| At 4,000 | 0.662 / 0.942 / 1.092 | 0.663 / 0.950 / 1.060 | 0.653 / 0.926 / 1.092 | 0.685 / 1.011 / 1.247 | 0.660 / 0.937 / 1.116 | 0.655 / 0.938 / 1.188 |
| In the crash | 0.738 / 1.069 / 1.227 | 0.698 / 1.022 / 1.239 | 0.709 / 1.068 / 1.579 | 0.725 / 1.054 / 1.315 | 0.697 / 1.006 / 1.187 | 0.711 / 1.152 / 1.356 |
| Finalized a second, at 2,000; at 4,000 | 1,999; 4,003 | 2,016; 3,994 | 1,988; 4,004 | 1,993; 4,009 | 2,015; 4,013 | 1,990; 4,024 |
| Finalized in all | 619,480 | 620,071 | 621,242 | 619,482 | 620,070 | 621,226 |
| A Kestrel's cores, at 2,000; at 4,000 | 0.78; 1.04 | 0.78; 1.05 | 0.76; 1.04 | 0.78; 1.06 | 0.75; 0.99 | 0.75; 0.98 |
| An Ordo's | 1.08; 1.57 | 1.07; 1.60 | 1.06; 1.57 | 1.21; 1.89 | 1.21; 1.86 | 1.20; 1.84 |
| The whole machine's CPU for a run, s | 5,712 | 5,718 | 5,558 | 6,022 | 5,929 | 5,810 |
| Host wait | 43.8 | 10.2 | 7.9 | 7.9 | 7.4 | 6.7 |

| Stages: median / p99, ms | New, 8511 | 8512 | 8513 | Old, 8511 | 8512 | 8513 |
|---|---|---|---|---|---|---|
| At 2,000: waiting | 271 / 509 | 270 / 504 | 267 / 502 | 268 / 504 | 271 / 511 | 269 / 506 |
| Building | 26 / 60 | 27 / 51 | 27 / 51 | 26 / 48 | 25 / 46 | 27 / 48 |
| Spreading | 54 / 123 | 55 / 125 | 54 / 123 | 53 / 124 | 53 / 123 | 52 / 123 |
| Importing | 14 / 26 | 14 / 26 | 14 / 32 | 14 / 43 | 14 / 27 | 14 / 31 |
| Voting | 244 / 289 | 244 / 294 | 243 / 286 | 249 / 293 | 244 / 299 | 243 / 296 |
| At 4,000: waiting | 277 / 515 | 276 / 512 | 275 / 512 | 279 / 521 | 276 / 515 | 275 / 509 |
| Building | 7 / 90 | 7 / 101 | 6 / 83 | 8 / 91 | 6 / 96 | 7 / 75 |
| Spreading | 61 / 137 | 62 / 141 | 61 / 134 | 67 / 146 | 60 / 141 | 60 / 133 |
| Importing | 24 / 58 | 25 / 67 | 24 / 52 | 28 / 74 | 25 / 60 | 25 / 61 |
| Voting | 265 / 364 | 269 / 402 | 262 / 386 | 284 / 481 | 265 / 381 | 262 / 396 |

All six runs passed, lost nothing, and refused nothing in these windows. **The waits do not tell the versions apart.** So the fall from the earlier worst p99 of 2.81 s, whose host wait was 380 s, is no gain of these changes.

## One member and a restart, at `1d7ba50a9`

Each run had five things side by side, under each commit's own lab: `excess/restart.toml` on cores 0 to 11, and four of [`bench member`](../../docs/results/member.md#ordo) on five cores each, with seed 1. The processor had no AVX-512 IFMA.
The host waits were 1.6, 0.6 and 0.4 s for the new version, and 0.6, 1.8 and 0.4 for the old.

| | | µs a payment | Cores | Main thread | Missed, of 73 | Prevote: median, ms | p99 | A vote's hop: median, ms |
|---|---|---|---|---|---|---|---|---|
| Ordo | New | 365; 334; 334 | 1.46; 1.33; 1.34 | 0.38; 0.35; 0.34 | 0; 0; 0 | 87; 79; 75 | 127; 121; 119 | 14; 14; 13 |
|  | Old | 418; 436; 408 | 1.67; 1.75; 1.63 | 0.36; 0.38; 0.35 | 0; 0; 0 | 80; 80; 75 | 168; 128; 144 | 14; 15; 14 |
| Ordo, `--slowdown 2` | New | 264; 260; 245 | 2.11; 2.08; 1.95 | 0.39; 0.40; 0.38 | 73; 60; 30 | 8,348; 783; 395 | 21,947; 2,315; 1,384 | 34; 28; 26 |
|  | Old | 310; 291; 292 | 2.48; 2.33; 2.33 | 0.33; 0.32; 0.35 | 73; 73; 72 | 8,778; 16,674; 12,736 | 22,384; 31,074; 27,136 | 102; 354; 334 |
| Ordo, `--slowdown 3` | New | 140; 147; 148 | 1.67; 1.76; 1.77 | 0.25; 0.28; 0.26 | 73; 73; 73 | 20,387; 19,909; 19,302 | 34,788; 34,309; 33,702 | none; none; none |
|  | Old | 178; 179; 176 | 2.13; 2.14; 2.10 | 0.31; 0.42; 0.42 | 73; 73; 73 | 22,103; 24,458; 23,175 | 36,504; 38,832; 37,575 | none; none; none |
| Kestrel, `--slowdown 3` | New | 203; 197; 205 | 2.44; 2.38; 2.47 | 0.23; 0.35; 0.31 | 73; 63; 63 | 16,411; 3,540; 2,804 | 30,811; 17,495; 17,203 | none; 1,551; 285 |
|  | Old | 198; 199; 202 | 2.36; 2.37; 2.43 | 0.24; 0.31; 0.34 | 71; 69; 64 | 13,065; 7,445; 4,460 | 27,150; 17,845; 16,859 | 2,465; 2,917; 1,717 |

All 24 passed the benchmark's checks of the node's answers. "None" is a run whose report had no such figure. A node that is far behind leaves work undone, so its lower CPU is no gain.

| `restart.toml`, seeds 8521 to 8523 | New | Old |
|---|---|---|
| From the start to the first vote, s | 9.516, 7.250, 7.538 | 13.705, 15.277, 13.063 |

All six failed that bound and no other. None was void, had a violation or lost a payment.
These replace 8.2, 8.6 and 10.1 s at `0d38a7a2a`, which were three restarts in one run with seed 6541, beside one other validator, on a processor with AVX-512. The layout and the processor differ, so the two sets do not compare.
