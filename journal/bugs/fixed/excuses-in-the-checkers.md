# `excuses-in-the-checkers`: the checks passed what open bugs break

**Found by** the review that listed the bugs of `4ade88f4`. The last check of the promises had found no loss and no second signature, and independent testers then showed 78 bugs on the same code.

**Cause.** Each time that a check failed for a reason that was thought to be beyond cure, it was given an excuse. Most excuses were wider than their reasons, and none was reported.

**Fix.** An excuse is gone, or it names an open bug and needs that bug's trigger in the record. The report then gives the name.

| The excuse | Now | The lie that shows it |
|---|---|---|
| The recorder's checker took any expired payment for kept | It breaks P34 if it had enough blocks to get into | "an accepted payment that was left to expire" |
| Check 31 saw no loss behind full blocks, or at a node with a fault | Half an era behind full blocks is a violation, or `transfer-flood` if strangers filled them. A keeper's chances count. A node that is well must say what it keeps | "it expires behind full blocks", "its node dies for good…", "…does not say whether it keeps it" |
| Twins were dishonest if either was cut off, frozen or behind a signer | They are honest. Only a later twin with its own log is `twin-heard-too-late`, and only a liar makes it `failover` | "a frozen process and its standby both vote", and three more |
| The simulator excused a second seal if any traitor existed | The replaced process must hold a traitor's heartbeat that backs it. Every excused signature is counted under its bug | **None yet.** The plant `lease-never-ends` survived the 300 runs that there was time for |
| Any other node's lost journal excused a forgotten nonce | It is `wiped-soon-after-its-keeper`, and only if that node was within reach, and lost it too late for another copy | "…had never been within reach", "or had lost its own long before" |
| After any old mirror, a log could lack anything. P11 looked back 60 s | Only what was signed since that backup, and a vote only until the key is admitted again. A first form put that limit on seals too, and a record of 600 keys broke it 171 times: admission does not raise the floor of slots. P11 looks back to the start | "a restored log that forgot what it had sealed before its backup", "…only a seal of its first minute" |
| A signer's log was not judged, nor a denial during a fault | The lab exports a copy of each killed signer's log. A later answer bounds what a disturbed node had finalized | "a signer's log lost a precommit", "a paused node denies…", and three more |
| 4005 was allowed beside any payment with an era, and no nonce was too high | The payment must be in the unbroken run of sent nonces, and no answer may pass that run | "…behind a nonce that nobody has sent", "it is past a gap" |
| Check 15 had no evidence in most runs, nor had check 23 | Both clients execute the first 20,000 transactions of every record. Ordinary reads ask for nonces too | "with no bug planted they execute blocks too" |

The lies are in `checks/history/doctored.test.ts`, `checks/promises/nonces.test.ts` and `checks/promises/checker/doctor.ts`. The excuse of a pair's lone liar went with `lone-liar-sets-floors`.

**What remains.** A record does not say which node was a keeper, so any within reach may have been. And any node may hold a payment by R5.8, so 4005 is still allowed for one that another node accepted.

**A false alarm** of the simulator was found on the way, in 9 of about 1,300 runs of `--only failovers,traitors`. "Durable before sent" asked for the body of a fork that the chain's disk had already finalized against, and dropped, while the engine had yet to hear of that. The check now goes by the disk.

**Cost.** Each check of a record starts both clients' conformance targets.
