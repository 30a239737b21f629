# `clients-differ-on-metadata-14`: the clients could serve different metadata for one block

**Found by** a tester, between `a0af39e1` and `dd0540eb`. Rank 1. This file was written later, from the history, which does not hold the run.

**Cause.** R1 takes version 14 of the metadata from the section `tessera_metadata`, and only later versions from `tessera_metadata_vN`. Ordo did not keep to that section alone.

**Fix.** Since `68d4ff23` it does. Kestrel was not changed.

**Test.** That commit's message names none.
