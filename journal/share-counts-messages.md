# `share-counts-messages`: a faulty author's echoes count towards a node's share of its signer (open)

**Found by** reading, before `5d4a5efb`. Seven full echoes at once make a sound node flood, so that it is absent for some seconds.

**Why it is left.** Each value costs the signer two hashes for every key, and it has no chain by which to tell a true echo from one that the node made up.
The cure is for both clients to pace these Reads, as they do those of a backlog (G13.1). That was not built. Why the share does not count bytes is in [pair-misses](pair-misses.md#what-cannot-be-mended).

**Test.** `PairSignerTest.aNodeThatOnlyReadsAFaultyAuthorsEchoesDoesNotFlood` is expected to fail.
