# `withdraw-says-done`: a withdrawal that freed nothing was called done

**Found by** a tester of the clients, at `c66272a4`. Rank 3.

**How it showed.** `validator withdraw` printed "Done" for an account with no stake, and for one with less than was asked.

**Cause.** The program frees at most what is staked, and succeeds. The command read only that success.

**Fix.** It prints the amount from the event `Unbonded`, and fails if that is nothing. So does `validator submit`.

**Cost.** A script that repeats a withdrawal now sees the second fail.

**Test.** `SubmissionTest.aWithdrawalIsDoneOnlyIfItFreedSomething`.
