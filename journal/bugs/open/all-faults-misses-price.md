# `all-faults-misses-price`: the scenario's flood did not raise the price

**Found by** runs of `all-faults.toml`, which asks for a peak of 2, and got 1 to 1.625. The program follows its rules, and the checker's model agrees with it. The scenario failed to stage what it asks for.

**Cause.** A price of 2 takes 18 busy blocks, and each block that is not busy undoes 8. The flood did not tip, so its backlog counted only until it was 16 blocks old, and its bots sign again only at a new price. So it had one chance, which any one block could spoil.

| Seed 3204, on eight cores | What spoiled it |
|---|---|
| At `b5ac6a28` | Blocks 27 and 38 each held three untipped payments with no expiry, where a busy block of 128 may hold two. This is [`flood-keeps-base-price`](flood-keeps-base-price.md), with small blocks |
| With those payments put off until slot 42 (`7f19633c`) | An author made block 29 with only 64 transactions |

Spacing those payments evenly would not have done either: the faults had bunched three that were sent over 8 s.

**Fix.** The flood tips a quarter of its quote, and so counts for all of its 45 slots. No other stream, and no fault, deadline or condition of passing, has changed.
That a flood with no tip can stay cheap is left to the expected failure of `flood-keeps-base-price`.

**What failed.** We first kept the untipped payments' late start too, and seed 3204 passed on eight cores. A second reader found that looser: the step `old-disk` no longer met payments that had waited long. So they begin at slot 0 again.

With that seed the price then reached 2.5, on seven cores that other work shared. That run failed for another reason: after the restart of all, finality took 23.1 s against 23, as in [`cold-starts-miss-resumption`](cold-starts-miss-resumption.md). On eight cores of its own it passed, at `e0108730`.

**For want of CPU** it can still miss. With seed 1 on three shared cores, overloaded authors made blocks of 8 to 64, so during the flood no more than three in a row were full.

That run's checker also called four payments lost. Each had lost to its sender's rival, which was sent to another node within 50 ms, and which itself waited 42 to 100 s.
On crowded cores seed 3204 had 322 violations. The ten losses that its report lists were stock wallets' payments, which were called invalid after a run of mostly small blocks. Neither report shows a node that [forgot one](overload-never-drained.md).

**Test.** The scenario itself, which is too long for `bin/test`.
