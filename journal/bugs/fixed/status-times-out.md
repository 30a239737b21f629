# `status-times-out`: a node that had been paused answered `tessera_status` with an error

**Found by** the check of the promises.

**How it showed.** In a run of `bin/promises`, two Kestrels that were frozen for 12 s answered a request that was in flight with -32603. R3 says that this method always answers. Rank 2.

**Cause.** A question to another thread had one timer of ten seconds, which ran out during the pause, and could fire before that thread had run again.

**Fix.** The asker waits ten times for one second, so a pause of any length uses up only one. Every question from one of the node's threads to another waits in this way.

**Cost.** None. A thread that is really stuck for ten seconds still gives that error.

**Test.** `SystemThreadsTest.aQuestionIsStillAnsweredWhenAPauseHasOutlastedTheFirstTimer`.

**A second reader** read the fix, and found nothing more.
