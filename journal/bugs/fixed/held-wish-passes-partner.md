# `held-wish-passes-partner`: a wish that had waited was signed without a node that had come back

**Found by** the simulator, in 1 of 700 runs with pairs: `bin/lab sim --pairs --seed 160411 --replay 557`, at `e5f7a0cb`. The fix of [`restarted-pair-seals-twice`](restarted-pair-seals-twice.md#at-a-change-of-set) brought it in.

**How it showed.** A signer sealed a draft to which one of its present nodes had not consented.

**Cause.** The draft was approved while that node was absent, and then waited, since its key was in doubt (G8.3). The node came back before the doubt ended. A unit test showed that even its refusal was then ignored.

**Fix.** All that waits is dropped when a node becomes present, as one does by refusing.

**Cost.** Such a vote is wished again in the next slot, and such a draft leaves its slot to a backup.

**Test.** `PairSignerTest.whatWaitsForThatIsNotSignedWithoutANodeThatHasComeBack`.

**A later tester** read the change, and found no halt. A record with the pair's faults held, but nothing showed that it dropped a wish.
By reading, a node that refuses and disconnects within one step of the signer is never seen as present, so the wish would still be signed, as it would have been with no doubt. That was not reproduced.
