# `skip-leaves-kestrel-catching-up`: after giving up a final block, a Kestrel never answered again

**Found by** a tester of the operator's tools, at `4ade88f4`, on real processes.

**How it showed.** After the guide's `history skip --give-up-above`, finality returned, but each Kestrel answered 4001 for good.

**Cause.** The node waited to regain the highest block that it had ever finalized, which had been given up.

**Fix.** That option sets the note to F. A node with no keys does not skip, so the guide has its operator delete the note.

**Cost.** None.

**Test.** `TroubleTest.aNodeThatHasGivenUpItsFinalizedBlocksAnswersAgain`.
