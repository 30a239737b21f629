# `new-pair-alone-makes-no-blocks`: pairs that were seated just after a launch made no block for six slots

**Found by** the simulator, as late payments: `bin/lab sim --pairs`, runs 550902/357, 550905/726 and 550905/891. The first had no planted bug.

**Cause.** The same in all three. A pair that was no member at the launch was admitted while it was silent, and so waited out a lease (S14). The next set had only such keys. A single node skips that wait after a launch, but a pair's nodes are not told of one.
Run 357 passes at `5d4a5efb`, which has the same rule. We did not trace why.

**Fix.** The signer knows of the launch, and says that the claim is `covered` (G13.2), if the node has read every block and met no other process's claim. Neither client changed. The simulator now launches its signers, as it did its nodes.

**Cost.** None. A set whose keys have all just restarted still waits, as on single nodes.

**Test.** `ClaimDeskTest.aLaunchedKeyNeedsNoWaitUnlessItMayHaveHadAnotherHolder`, and the three runs in `SimulatorTest`.
