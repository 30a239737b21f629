# `restarted-standby-keeps-claim`: a standby that restarts before its admission never gives the key back (open)

**Found by** a tester of signing, at `5d4a5efb`, on real processes.

**How it showed.** A standby crashed between its claim and its admission, and finality needed the key. `/health` said to start it again, which did not help.

**Cause.** Only the process that drew a claim may withdraw it (S15.1).

**What was done.** No cure is safe. Copy the standby's machine just after its claim, and let the original be admitted and sign. The copy starts with the same disk as one that crashed. If it withdrew the claim, the old machine would regain its trust, and sign beside the original.
So `/health` and the guide now name the way out, which is to stop the standby and run `history trust` on the old machine.

**Cost.** None.

**Test.** `TakeoverTest.aStandbyThatRestartsInSuchAStallGivesTheKeyBack` is expected to fail.
