# `status-goes-back`: a node on an old disk showed a lower finalized block

**Found by** the review that listed the bugs of `eb5758e0`.

**How it showed.** `tessera_status` gave #0 after #125, with `caughtUp` false. And a node that was cut off refused valid payments with 1010, since it lacked the blocks in which their eras began.

**Cause.** R1 gave a node's progress under the same names as its answers. R3 had one error for all that the program refuses.

**Fix.** `head` and `finalized` are null until the node is caught up, and `progress` always has both. A node whose head is 8 slots old answers 4005, "behind", in place of 1010.

**Cost.** Scripts that read those fields before a node has caught up must read `progress`. The operator's own views (`/status.json`, `tessera_finality`, the metrics) still show progress, beside the condition `catching_up`.

**Test.** `DurabilityTest.aNodeWhoseChainFolderWasLostAnswersNothingUntilItHasCaughtUp` and `NetworkedNodesTest.aNodeThatHasFallenBehindSaysSoInPlaceOfARefusal`.

**A second reader** still got 1010 from a node that had been cut off for five slots.
The lab recorded `progress` in place of a null, and so could not have seen `finalized` shown too early. That now voids a run.

**Second fix.** A node cannot tell an era that begins at an unknown block from a bad signature. A fresh head proves nothing either, since it may be on a fork. So 1010 now needs a finalized block of the current slot (R3.1),
unless the reason is `malformed`, `fuel` or `stale`. The tests are `NetworkedNodesTest.aNodeThatIsOnlyAFewSlotsBehindSaysSoToo` and `aNodeOnAForkOfItsOwnSaysSoThoughItsHeadIsOfThisSlot`.

**Its cost.** A bad signature, or a sender that cannot pay, gets 4005 with that reason for the first part of each slot, and throughout a stall. The rule trusts the node's clock.
And a call that only a new program knows is `malformed` on a node that lacks the upgrade, for up to 8 slots.

## In Ordo

Ordo had both faults. Its status now gives `head` and `finalized` only once it is caught up, and `progress` always. With a head that is 8 slots old it answers 4005 in place of 1010.
It already refused every submission until it was caught up. The last two tests in `ordo/test/rpc.test.ts` show these.

A second reader read Ordo's status against R1, and found no fault. Nothing was run beyond its test.

Ordo now follows R3.1 too. The test is "a refusal that a missing block could change is final only with F of this slot" in `ordo/test/rpc.test.ts`.

**A later tester** cut off a real node of each client, and got only 4005 for an unknown era and a newly funded sender. After each had lost its chain, `finalized` was null until it was above its old value; a wrong clock was not tried.

**A later tester** read Ordo's refusals against R3.1, with its third case, and found no difference. No script was aimed at it.

## Still open: `status-progress-goes-back`

`progress` is lower after a start on an old disk. **No cure keeps the documents,** since these three cannot all hold:

1. `tessera_status` always answers (P28), and `progress` always has both blocks (R1, since before `5d4a5efb`).
2. `progress.finalized` is a block that has been finalized.
3. It is never lower than before.

Take a machine that is backed up at block 10, and two futures. In one the chain halts there, and the machine restarts. In the other it finalizes block 20, and is then restored from the backup.
Ask both before any peer has spoken. They have the same disk and the same inputs, so by 1 they name the same block. By 2, in the first future, that is at most block 10. In the second, that breaks 3.

| Other way | What it breaks |
|---|---|
| Null, or no answer, until the node is caught up | 1, at every start, since none can be told from a restore. A node that restarts in a stall would show no block at all. Yet the way back from a bad program needs that block's hash just then |
| Show the block in `data/highest-finalized`, where only the chain folder went back | It would pass the test below, and leave the case above. `finalized` would be above `head`, and name a block that the node cannot serve. A script that follows a sync would take that for done |
| Keep that note in the mirror too | The same, and a restored machine still has an old one |

So it stays, beside `caughtUp: false` and a null `finalized`, which is the node's answer about finality. That one never goes back.
`DurabilityTest.theProgressOfANodeThatLostItsChainDoesNotGoBack` is expected to fail.
