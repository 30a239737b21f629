# `later-metadata-goes-unchecked`: broken metadata of format 16 passed every check

**Found by** a tester of the operator's tools, at `a0af39e1`, on real nodes. Rank 3, since no shipped build writes such a section.

**How it showed.** A program with junk in `tessera_metadata_v16` was approved, rehearsed and enacted, in 2 of 2 runs. polkadot-api could then read nothing through either client.

**Cause.** Nodes serve every `tessera_metadata_vN`, and that library takes the highest. [The checks](upgrade-with-broken-metadata.md) knew only formats 14 and 15.

**Fix.** `council approve`, `council schedule` and `rehearse` refuse any such section that they cannot check.

**Cost.** A later format needs a release that can read it.

**Test.** `ProposedProgramTest`.
