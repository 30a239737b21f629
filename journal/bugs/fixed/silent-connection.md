# `silent-connection`: a signer never closed a dead connection

**Found by** the review that listed the bugs of `eb5758e0`.

**How it showed.** A proxy stopped passing what a node sent. Nothing was signed for 40 slots, and a signer with one node said that it was healthy.

**Cause.** Only the node's end had a timeout, and the node went on hearing the signer.

**Fix.** Either end closes a connection that has brought it nothing for three slots (G1). The node then dials again.

**Cost.** None, since a running node speaks twelve times a slot.

**Test.** `SignerChannelTest.eitherEndGivesUpAConnectionThatBringsNothing`.
