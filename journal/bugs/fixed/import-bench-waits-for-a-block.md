# The import benchmark waited for a block that the node would not make

*2027-01-10, at `46828423e`*

**Symptom.** `bin/lab bench import --accounts 100000 --blocks 100 --paced 36`, with seed 1, hung, and then failed with "the node did not author in slot 98". Every root was right.

**Cause.** The node was right. That genesis makes it the first author of slots 93 to 96, which the lab skips, and the lab finalizes three blocks behind. So F was of slot 91, and slot 98 was past the key's lease of six slots (S4).
There a key seals only with backers at its own position, and the lab's heartbeats are a round late, since they are sent before the justification. We had first blamed the node's warning of a stall, which has no effect on authoring.

**Mend.** The lab expects a block only within the lease. `ChainRunTest` has the case.
