# `repeated-import-counts-again`: an import counted blocks that it had

**Found by** a tester, at `5d4a5efb`.

**How it showed.** A file of 40 blocks, whose last had no justification, gave "added 40" and then "added 39". The export had not said that they could not be finalized.

**Cause.** Every block above F counted as added.

**Fix.** One whose state the node has does not. The export names the blocks that come after its last justification.

**Cost.** None.

**Test.** `OperatingTest`, where it copies the chain.
