# `split-incidents`: a third signed twice, and kept 98.9% of their stake

**Found by** the review that listed the bugs of `eb5758e0`.

**How it showed.** Four of ten members stopped answering roll calls, so no election could retire anyone. Each reported itself, half a lock after the last, and paid a lone offender's penalty. They then signed twice together, and could not be punished again.

**Cause.** An incident ended half a lock after its last offence, even while its offenders had seats.

**Fix.** Each election, stalled or not, keeps the last incident open if one of its offenders is in the set in force or in the next. So all offenders that ever hold seats together are one incident.

**Cost.** After any offence, an election that stalls reads each seat's owner, as one that succeeds always did. An incident lasts an epoch or two longer.

**Tests.** `runtime/test/slashing.test.ts`, "members that offend one by one, and keep their seats by a stall, are one incident", and the test after it.

**A second reader** read the fix, found no fault in it, and staged no new attack on it.
