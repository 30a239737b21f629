# `divergence-hidden-behind-kestrel`: the proof stopped at the first node that diverged

**Found by** a tester, at `5d4a5efb`.

**How it showed.** A gateway and the full node behind it both rejected block 30. The gateway reported a divergence. The other said that it was ready, and that the network had stopped.

**Cause.** A gap in the spec. A node asked for justifications only where a Status claimed one, and a diverged node neither claimed nor served the one that it held.

**Fix.** Spec D3.2 and N10. A diverged node serves that justification, the headers below its target, and the header or body at fault, also after a restart. A node whose F has stood still for 5U asks one vetted peer and one stranger in each U (`StallPoll`).

| Other option | Against it |
|---|---|
| A diverged node raises the finalized number in its Status | It is untrue, and a join finds the bad block by that number |
| Ask only after rejecting a block | A bad header or body is never passed on, so the node behind has rejected nothing |

**Cost.** In a stall, two requests in each U. The headers up to the target are stored. No new message. Behind a diverged node of an earlier version the proof still stops.

**Tests.** `HiddenDivergenceTest.theProofGoesFromOneDivergedNodeToTheNextAcrossRestarts`, for each kind of divergence, and `CatchingUpTest.peersThatClaimNothingAreAskedInTurnOnceFHasStoodStill`.

**A second reader** noted that `CatchingUpTest` had lost its check that nobody is asked without a claim. The new test checks that for the first 4U.
