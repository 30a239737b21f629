# `short-lock-genesis-never-launches`: a genesis with a very short lock never launches (open)

**Found by** a tester of launching, at 4ade88f4.

**How it showed.** With `lock_slots = 1`, every node is `expired` just after slot 0. A lock of 3 failed in 1 run of 3, and one of 8 launched.

**Cause.** `genesis build` asks only for an epoch, which may be one block.

**A cure to try.** Require a lock well above the time of a restart.
