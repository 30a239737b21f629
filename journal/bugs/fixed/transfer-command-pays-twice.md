# `transfer-command-pays-twice`: a command reported failure for a payment that was finalized

**Found by** the review that listed the bugs of `eb5758e0`.

**How it showed.** With the node paused or restarted, `kestrel validator transfer` said that no node answers. Run again, it paid a second time. `validator submit` of a final transaction waited five minutes, and said that it was not finalized.

**Cause.** Every failure to reach the node was fatal, even after the transaction was sent, and only later blocks were searched.

**Fix.** Once the transaction may have left, the command sends the same bytes again and goes on looking, for five minutes. It says "nothing was sent" only if the first attempt was plainly refused.
It saves the signed bytes first, and prints the `validator submit` line that finishes the job. That command looks in earlier blocks too.
No command signs while the account has a transaction pending on that node, unless `--after-pending` is given, which covers a run that was interrupted.

Reading found a twin: a call that failed was reported as done if its event was on a later page of events. All pages are now read.

**Cost.** Two commands of one account cannot run at once without the flag. Someone who interrupts a command, ignores its advice, and runs it again after the first is final, still pays twice: nothing tells that from a second payment.

**Test.** `SubmissionTest`.

**A second reader** read the command for a lost answer, a restart and a second run through another node, and found no new way to pay twice.
