# `status-goes-back`: a node on an old disk showed a lower finalized block

**How it showed.** `tessera_status` gave #0 after #125, with `caughtUp` false. And a node that was cut off refused valid payments with 1010, since it lacked the blocks in which their eras began.

**Cause.** R1 gave a node's progress under the same names as its answers. R3 had one error for all that the program refuses.

**Fix.** `head` and `finalized` are null until the node is caught up, and `progress` always has both. A node whose head is 8 slots old answers 4005, "behind", in place of 1010.

**Cost.** Scripts that read those fields before a node has caught up must read `progress`. The operator's own views (`/status.json`, `tessera_finality`, the metrics) still show progress, beside the condition `catching_up`.
A node that lags by fewer slots, or is on a fork, can still answer 1010 for what another would take. It has then not taken the payment, and it cannot tell an unknown block from a bad signature.

**Test.** `DurabilityTest.aNodeWhoseChainFolderWasLostAnswersNothingUntilItHasCaughtUp` and `NetworkedNodesTest.aNodeThatHasFallenBehindSaysSoInPlaceOfARefusal`.

**A second reader** showed what is still open, with a node that was cut off for five slots. The expected failure is `NetworkedNodesTest.aNodeThatIsOnlyAFewSlotsBehindSaysSoToo`. No fix was tried, since R3 would have to change.
The lab recorded `progress` in place of a null, and so could not have seen `finalized` shown too early. That now voids a run.

## In Ordo

Ordo had both faults. Its status now gives `head` and `finalized` only once it is caught up, and `progress` always. With a head that is 8 slots old it answers 4005 in place of 1010.
It already refused every submission until it was caught up. The last two tests in `ordo/test/rpc.test.ts` show these.

A second reader read Ordo's status against R1, and found no fault. Nothing was run beyond its test.

Ordo now follows R3.1 too. The test is "a refusal that a missing block could change is final only with F of this slot" in `ordo/test/rpc.test.ts`.
