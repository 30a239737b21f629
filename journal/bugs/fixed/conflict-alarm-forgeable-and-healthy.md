# `conflict-alarm-forgeable-and-healthy`: `/health` stayed at 200 after conflicting finality

**Found by** the review that listed the bugs of `5d4a5efb`, by reading.

**Cause.** Validators who have left can sign a rival of an old block at no cost, so [no proof took a node out of service](../../decisions/finality/conflicting-finality.md). And since only the first proof was kept, such a cheap one hid any true one.

**Fix.** If the signers are seated, or their stake is still locked, the node also has the condition `forked`, and `/health` is 503. Such a proof replaces a cheap one. The file says which it is, in `at_stake`.

**Cost.** A balancer drops every node that has seen such a proof, until its operator moves the file away. A file of an earlier version leaves `/health` at 200.

**Test.** `HealthTest.aNodeWhoseOwnSetHasFinalizedAnotherChainIsNotReady`. No test has a set that has left.
