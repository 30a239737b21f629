# `all-faults-never-heals`: on crowded cores, the scenario's cut never ended

**Found by** a run of `all-faults.toml` with seed 1, on four cores, at `b9e9e002`.

**How it showed.** Finality stopped at #51 after 87 s. The cut began at 126 s, and ends only when every head is 66 blocks above F. One side made no block, and the run was stopped at 588 s.

**Cause.** [`old-folders-halt-the-chain`](old-folders-halt-the-chain.md), which the mend of `shared-mirror-seals-twice` had brought back. The set has 21 keys, so finality takes 15, and a side needs 7 backers. From the recorded votes:

| Time, s | What happened | Keys that could sign |
|---|---|---|
| 81 | A signer starts on a log from before its last admission, and distrusts its 3 keys. Its nodes connect at 85 s, too late to have a claim finalized | 18 |
| 88 | The step `kills` takes 2 more, and goes on doing so in turns. A key that comes back passes for two rounds | |
| 92 | Two machines are emptied, as the scenario means them to be | 16 |
| 97 to 102 | Rounds 13 to 15 end with 14, 12 and 14 precommits, beside passes | |
| 126 | The cut. Of one side's 10 keys, 4 are untrusted | 6 on that side |

With the signer's three keys, each of those rounds would have had a quorum, and that side 9 backers.

**Fix.** That of `old-folders-halt-the-chain`.

**The same run afterwards,** at `9a50d39a`, with the mend in Kestrel alone, and two simulations at the lowest priority on the same four cores. Finality went on through those faults, the cut ended at 354 s, and the run came to its end. The checker found no second signature, no wrong answer and no lost payment.

**It still fails on four cores,** in two ways:

- After the step `everyone`, finality took 27 s to return, where 23 are allowed. The 14 nodes took 7 to 12 s to start.
- The flood raised the price only to 1.25, where the scenario asks for 2. [Later runs show why it can](all-faults-misses-price.md).

The 8,250 violations of an earlier run were not seen again.

The other suspected runs have [a file of their own](overload-never-drained.md).

**Afterwards.** The stall can come again, since the fix above [was undone](old-folders-halt-the-chain.md#that-fix-was-undone).
