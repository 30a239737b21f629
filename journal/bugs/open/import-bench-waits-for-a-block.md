# The import benchmark can wait for a block that the node will not make

*2027-01-10, at `46828423e`*

**Symptom.** `bin/lab bench import --accounts 100000 --blocks 100 --paced 36`, with seed 1, hangs, and then fails with "the node did not author in slot 98". Seed 2 passes. Every root was right.

**Probable cause, not proven.** That genesis makes the node the first author of slots 93 to 96, which the lab skips. The node then counts finality as stalled, and does not build as the backup of slot 98.
`ChainRun.isTurnToBuild` looks only at the gap before the block itself, and so expects it to.

It has no test yet, and no mend was tried.
