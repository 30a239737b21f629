# `all-faults-misses-price`: the scenario's flood may not raise the price (open)

**Found by** runs of `all-faults.toml`, which asks for a peak of 2, and got 1 to 1.625. The program follows its rules, and the checker's model agrees with it. The scenario fails to stage what it asks for, in two ways.

**By chance,** with seed 3204 on eight cores, at `b5ac6a28`. Every block of the flood was full, but one is busy only if 126 of its 128 transactions are current. Blocks 27 and 38 each held three untipped payments with no expiry, and each took away up to 8 of the pressure, which must pass 10.
From block 40 the flood's backlog was over 16 blocks old, and counted no more. At that stream's rate, one block in 25 holds three. This is [`flood-keeps-base-price`](flood-keeps-base-price.md), with small blocks.

**For want of CPU,** with seed 1 on three shared cores. Overloaded authors made blocks of 8 to 64, so during the flood no more than three in a row were full.

That run's checker also called four payments lost. Each had lost to its sender's rival, which was sent to another node within 50 ms, and which itself waited 42 to 100 s.
On crowded cores seed 3204 had 322 violations. The ten losses that its report lists were stock wallets' payments, which were called invalid after a run of mostly small blocks. Neither report shows a node that [forgot one](overload-never-drained.md).

**Why it is left.** The cure is a scenario whose untipped wallets send at most two payments a block. That changes a fault test's load, so it needs a second reader.

**Test.** The scenario itself, which is too long for `bin/test`.
