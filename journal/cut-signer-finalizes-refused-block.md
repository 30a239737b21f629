# `cut-signer-finalizes-refused-block`: a signer took its own cut for a node's absence

**Found by** a tester of the core, at `5d4a5efb`, on real processes.

**How it showed.** All of a signer's packets were dropped for 5 to 11 s, while one client misjudged a block. Afterwards the signer signed that client's votes alone, and the block became final.

**Cause.** The spec's. Silence cost a node its credit even when the signer heard neither (G10). The two were made absent in turn, and TCP then brought their links back at different moments.

**Fix.** A signer that has heard nothing for T gives each present node grace: during the silence, and for as long again, since TCP backs off by about as long as it has failed. After 3U a link is closed and dialled anew, so that is the most. In its grace a node loses no credit.
Stopping the credit only during the silence would not do, since the second link may come back later than `PATIENCE` after the first.

**What is left.** A link that fails for one node alone looks like that node's crash, which must not stop the key.

**Cost.** A node that hangs just as its signer is cut off is waited for up to 3U longer.

**Test.** `PairSignerTest.aSignerThatWasCutOffWaitsForTheNodeWhoseLinkRecoversLast`.
