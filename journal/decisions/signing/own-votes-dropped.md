# A vote that nobody could supply

**How we knew.** On a busy machine, the test that follows the operator's guide stalled for good: two validators, both
voting, in the same round, and no finality for 350 slots.

**What happened.** A node logged its precommit for round 26, and was stopped before sending it. Its key moved to a node
that was still in round 21. That node held the logged votes at start, as S3 says, and then dropped them, as F10 allowed
for rounds above r+1 that can be fetched again. But no peer had this precommit, and the log forbade casting another.
With two validators every vote is needed, so the round could never end. A node that loses its chain and keeps its log is in the same place.

**Whose fault.** The spec's, and so both nodes'. It was seen in Ordo; Kestrel failed a test written for the same case.
Scripts cannot show it, since a conformance target drops nothing, and no simulated run had reported it.

**The fix.** Each node keeps any round that holds one of its own votes. A log has votes of only a few rounds, so memory stays bounded.
