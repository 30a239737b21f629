# Ordo's pruning outlasted a catch-up

**Symptom.** An empty Ordo caught up on 11,500 blocks, and had not ended its first pass of pruning 120 s later, in two runs of two. A node that followed the chain from the start took 26 s.
Answers were right throughout. But no other pass begins meanwhile, so the disk grows.

**Cause.** A pass lists the stored states in the order of their hashes, in slices, while blocks are still imported. A state that is stored meanwhile is listed only if its hash lies beyond the cursor, so many were listed without their parents.
Each of those was compared with the oldest state instead: about 1,090 steps each, against 23 for a state whose parent is listed.

**Mend.** The pass notes the last page before it lists, and leaves out each state on a later one. Such a state needs no marks: it adds only later pages, which no pass deletes, to those of a listed ancestor.

Pausing imports for the listing would also work, but would make a validator miss votes. It was not tried.

**Test.** `a pass walks no state that came after it began`, which fails without the mend.
With the mend, the case above ended its pass 11 s after the catch-up, and 26,397 items equalled an archive's. That is one run on a shared machine, before marking moved to a thread.
