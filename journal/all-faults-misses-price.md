# `all-faults-misses-price`: the scenario's flood did not raise the price

**Found by** runs of `all-faults.toml`, which asks for a peak of 2, and got 1 to 1.625. The program follows its rules, and the checker's model agrees with it. The scenario failed to stage what it asks for.

**Cause.** A price of 2 takes 18 busy blocks, and each block that is not busy undoes 8. The flood did not tip, so its backlog counted only until it was 16 blocks old, and its bots sign again only at a new price. So it had one chance, which any one block could spoil.

| Seed 3204, on eight cores | What spoiled it |
|---|---|
| At `b5ac6a28` | Blocks 27 and 38 each held three untipped payments with no expiry, where a busy block of 128 may hold two. This is [`flood-keeps-base-price`](flood-keeps-base-price.md), with small blocks |
| With those payments put off until slot 42 (`7f19633c`) | An author made block 29 with only 64 transactions |

Spacing those payments evenly would not have done either: the faults had bunched three that were sent over 8 s.

**Fix.** The flood tips a quarter of its quote, and so counts for all of its 45 slots. The untipped payments begin at slot 42, at 0.6 a second for 0.5, so there are as many, and they meet the flood for 23 slots.
Seed 3204 then passed on eight cores, in one run. No fault, deadline or condition of passing has changed. Untipped payments at a flood's start are left to `floods/untipped.toml`.

**For want of CPU** it can still miss. With seed 1 on three shared cores, overloaded authors made blocks of 8 to 64, so during the flood no more than three in a row were full.

That run's checker also called four payments lost. Each had lost to its sender's rival, which was sent to another node within 50 ms, and which itself waited 42 to 100 s.
On crowded cores seed 3204 had 322 violations. The ten losses that its report lists were stock wallets' payments, which were called invalid after a run of mostly small blocks. Neither report shows a node that [forgot one](overload-never-drained.md).

**Test.** The scenario itself, which is too long for `bin/test`.
