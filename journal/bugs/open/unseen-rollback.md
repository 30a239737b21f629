# `unseen-rollback`: rollbacks that a node alone cannot notice (open)

**Found by** the review that listed the bugs of `eb5758e0`.

**How it shows.** A validator's log and mirror are both restored, its operator runs `history trust`, and no peer holds its later signatures. It signs again. A resumed snapshot of a running process does the same, and `history skip` gives up a finalized block that every node has lost.

**Cause.** Such a node has the same disks, memory and messages as one that never signed, so no rule of its own can treat the two differently.

Take two runs that are the same up to the backup. In one the node then signs, unheard by anyone that it later meets, and is restored. In the other it is stopped, and started as late.
It gets the same inputs in both. If its key is needed for a quorum it must sign in the second, so it signs in the first. A resumed snapshot may see its wall clock step, but so does a node whose clock is set, which must carry on (B1.1).

**What was done.** A restored machine that starts as usual no longer votes twice ([restored-machine](../fixed/restored-machine.md)). The rest needs a record that is kept off the machine, such as a mirror on another volume.

**Cost.** None, since it is not mended.

**Test.** `checks/bugs/cases/unseen-rollback.ts` is expected to fail, for both clients.
