# `cut-off-node-denies-final-block`: null for a block that was final elsewhere

**Found by** a tester of reads, at `5d4a5efb`.

**How it showed.** A node that had been cut off for 18 slots gave null for a finalized block, by hash and by number.

**Cause.** A node stays caught up until its process ends, and R3 then allowed null.

**Fix.** R3.3. A hash that the node does not hold always gets 4002. A number above the head gets 4005 while F is 4U old.

**What remains.** For under 4U, null by number means only "not yet on this node". News takes time, so no node can know that a block was not finalized a moment ago. Never giving null would break every client that polls for the next number.

**Cost.** A client that took null for "unknown hash" now gets an error, as it already did from any node that had pruned.

**Test.** `RpcMethodsTest.aNodeThatIsCutOffDoesNotSayThatALaterBlockIsYetToBeMade`.

**A second reader** found that the two checkers and the probes now excused 4005 more widely than R3.3 does. The checkers now need an F that may be 4U old. They still do not know the node's head.
