# `outbid-newcomer-locked-for-ever`: a candidate could never withdraw its stake

**Found by** a tester of the program, at `5d4a5efb`.

**How it showed.** Ann and Bob answered one roll call for the last seat, and Bob then bonded more than Ann. Bob got the seat. Ann was in no set, but her record said `seated`, with a lock that never began.

**The cause.** The queue is ordered by the stake at each answer, but admission compares present stakes. So one election seated Ann, which wrote her records, and then removed her for Bob. Only a key of a stored list is ever released.

**The fix.** An election writes records once, after its last step, and only for the new keys of its final list. Whom it elects has not changed.

A running chain takes this as version 4, through its council, so its old blocks keep their roots. Versions 1 to 3 are built from the same source, so a new chain never has the bug.
The new call `staking.release` frees what is stuck already. It names the key, since `stepDown` makes an account forget its own. It starts a whole lock, since the false seat may have overwritten one that was running.

| Option | Why not |
|---|---|
| Never remove a key that this election seated | The poorer candidate would win |
| Let `unbond` free a staker with no seat | The key would stay serving. It could then report free of charge, and cost its owner a later stake, for ever |
| Sweep `Staking.Keys` in a migration | Keys are never removed, so the work has no bound. A cursor would stay in every later program |
| A substitute for the running program | Fuel is in the state, so one with a past `from` changes old roots |

**What it cost.** The built programs have new bytes, so a genesis that is made anew has another hash, and `stake.jsonl` changed.
`release` reads the record of every seat, and so weighs 200,000,000, which is a fee of about 0.024 TSR. The dispatcher's frame grew by 5, so the depths at which `compute.run` fills the stack are now 399 and 10.

**Tests.** `runtime/test/leaving.test.ts` has the case, the new call, and the property: after random calls, outages and offences, every staker leaves with all that it was not fined.
Our first two forms of that test passed the old program, on 12 and 16 seeds. Their nodes answered in every block, which sorts the queue again, and their bonds were so large that a newcomer was seldom the poorest.
With one answer in each roll call, and bids that just pass a rival, seed 1 of the first 20 fails on the old program. The ledger model and the vectors have the case too.
