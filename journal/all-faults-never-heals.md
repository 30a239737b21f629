# `all-faults.toml` on crowded cores: the cut never heals

An earlier run on crowded cores had 8,250 violations, and its cut never healed. The scenario was staged again with seed 1, on four cores, after the fixes to payments and to the mirror.

**What happened.** The cut began at 126 s, and had not healed at 588 s, when the run was stopped. So the checker gave no verdict, and the earlier violations are still not traced one by one.

**Why the cut stayed.** It ends only when every node's head is 66 blocks above its F. One side went on to #352. The other stopped at #76 as the cut began, with F at #51.
That side has at most 10 of the 21 keys. Three were untrusted, since the step `old-signer` had rolled their log back, and the mirror showed a later process. S4 needs 7 backers, so every other key had to back it. We think that one did not, but did not find which.
So the scenario counts on both sides making blocks, which its own earlier faults can rule out.

**Not traced.** Finality had stood at #51 since 87 s, before the cut, while those keys were untrusted and other faults went on.

The runs behind `overload-never-drained` and `overloaded-short-slots-starve-accepted`, and seed 3 of `fast/mixed-rows.toml`, were not staged again. For the second, [a restart had shown](fast-preset.md#were-transactions-lost) that nothing was lost.

## The run, at `b9e9e002`

| Time, s | What happened |
|---|---|
| 19 | The signers' logs are backed up |
| 67 | `old-signer`. That signer logs "is now untrusted: its mirror shows that a later process has had the key", and "serves 3 keys (3 untrusted)" |
| 80 to 91 | `cut-signer` and `fast-clock` |
| 87 | #51 is finalized, in round 12, and Kestrels log `no_margin` |
| 90 to 108 | `empty-disk` and `slow-clock` |
| 126 | The cut |
| 170 | That signer restarts, still with 3 untrusted keys |
| 588 | The Ordos of both sides are in round 16 |
