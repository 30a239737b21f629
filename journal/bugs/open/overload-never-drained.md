# `overload-never-drained`, `overloaded-short-slots-starve-accepted`: were accepted payments lost?

**Found by** the history checker, in overloaded runs at `c843c0c` and `82e20c19`. It called accepted payments lost, and those runs ended before their backlogs did.

We staged them again, one run each, and let them drain. **Every accepted payment was finalized, with no restart.**

| Scenario | Seed | Cores | Finalized | Longest wait, s | Violations |
|---|---|---|---|---|---|
| `fast/overload.toml` | 3101 | 32 | 245,903 | 43 | None |
| `fast/busy-kestrel.toml` | 3102 | 32 | 437,551 | 9 | None. Its p99 was 4.5 s, against a bound of 1.5 |
| `overload.toml` | 202 | 3, shared | 32,828 | 267 | None. Finality lagged by 8 blocks, against 5 |
| `fast/collapse.toml` | 1 | 3, shared | 27,954 | 61 | None |
| The same, beside two other networks | 1 | 3, shared | 13,161 | 88 | 3 long pauses |
| With `--set chain.preset=full`, so that T is 41 ms as at `82e20c19` | 1 | 3, shared | 31,784 | 176 | 22 long pauses |
| The same, beside two other networks | 1 | 3, shared | 11,727 | 198 | 16 long pauses |

The first two ran at `c66272a4`, and the rest a few commits later. `collapse.toml` is new, and follows [the description](../../decisions/speed/fast-preset.md#were-transactions-lost) of a run that had five cores. On ours the lab could not send all of its 45,000.

**Who was wrong.**

| Violation | Verdict |
|---|---|
| "Accepted, and lost it" | The nodes were late, and had lost nothing. Overloaded authors made blocks as small as a sixteenth, and now a quarter, which the checker takes for blocks with room. We left it so, since a network that starves payments should fail. A node that gives out such a payment's nonce gets another charge, "forgot it" |
| The model could not tell whether a block was full, on seed 202 | The record's. It gives that reason only for a block that was recorded without its events, which the lab then did after most errors. `9f81c3c2` mended that |
| Long pauses | The nodes', for want of CPU. In the longest, of 40 s, the three Ordos were about 90 blocks [behind](ordo-arrears.md), and held half of the keys. The others were not traced |

**Not explained.** The four violations of `fast/mixed-rows.toml`, on seed 3 with slots of 400 ms. Their kind was not kept, and they have not come again: at `7ca0782d`, or at `5d4a5efb` on 32 cores, where all 92,563 transactions were finalized.
Nor is the cause known of [two stalls on seed 2](../../../docs/results/fast.md#what-went-wrong). Neither has an expected failure, since we know of nothing that brings either about.

**Why it is left.** A node now [bounds the wait](../../decisions/node/refusing-early.md), unless it is of 0.2.0 or is told to refuse nothing. Behind such a node the wait is the backlog over the authors' pace, and an era can end first, which P34 allows.

**Test.** `fast/collapse.toml`, which is too long for `bin/test`. It [passed its last run](../../decisions/node/steady-under-overload.md#blocks-follow-the-quorum), with a longest wait of 68 s. It has no expected failure of its own: a wait of minutes takes minutes to show, and the collapse behind it has [one](load-jump-never-recovers.md#refusing-before-validating).
Nor can the unexplained run have one, since nobody can stage it again.
