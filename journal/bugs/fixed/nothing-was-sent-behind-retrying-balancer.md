# `nothing-was-sent-behind-retrying-balancer`: a command said "nothing was sent" of a payment that ran

**Found by** a tester of clients, at `4ade88f4`, on real processes.

**How it showed.** nginx passed a slow submission on to a second node, which gave 1016. The command deleted its file, the first node ran the payment, and a second run paid again.

**Cause.** One node's refusal was taken for proof that no node had the bytes.

**Fix.** After 1014, 1016, 4001, 4004 or 4005 the command keeps the file, and prints the `submit` line. Only the program's own refusal, 1010, still says that nothing was sent.

**Cost.** After such a refusal the operator runs that line, and not the first command.

**Test.** `SubmissionTest.onlyTheProgramsRefusalOfTheFirstAttemptSaysThatNothingWasSent`, which replaces a test that demanded the old words.
