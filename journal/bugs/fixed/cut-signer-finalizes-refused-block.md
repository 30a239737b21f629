# `cut-signer-finalizes-refused-block`: a signer took its own cut for a node's absence

**Found by** a tester of the core, at `5d4a5efb`, on real processes.

**How it showed.** All of a signer's packets were dropped for 5 to 11 s, while one client misjudged a block. Afterwards the signer signed that client's votes alone, and the block became final.

**Cause.** The spec's. Silence cost a node its credit even when the signer heard neither (G10). The two were made absent in turn, and TCP then brought their links back at different moments.

**Fix.** A signer that has heard nothing for T gives each present node grace, in which it loses no credit. That lasts until the node's link is seen to work both ways, or for 3U + T, by when a dead link has been closed.

The first attempt, `0f8bbec3`, gave as long as the silence had lasted, since TCP should back off by no more. On real processes both nodes then hung up after their grace: the signer heard them again, but they did not hear it. Nothing wrong was signed in those six cuts, but it could have been.

**What is left.** A link that fails for one node alone looks like that node's crash, which must not stop the key.

**Cost.** A node that hangs just as its signer is cut off is waited for up to 3U longer.

**Test.** `PairSignerTest.aSignerThatWasCutOffWaitsForTheNodeWhoseLinkRecoversLast`.
