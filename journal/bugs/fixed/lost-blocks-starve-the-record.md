# `lost-blocks-starve-the-record`: the lab left the last bodies out of a record

**Found by** a run of `crash-loop.toml`, with seed 3207 on eight cores, at `e5d923ff`.

**How it showed.** The record lacked the bodies of finalized blocks 169 to 171. The checker said so, and then could not find their transactions. That gave 605 of the run's 606 violations. The other was a pause of 15 s.

**Cause.** The lab makes eight fetches at a time. It was searching all nodes for nine blocks that had lost, and each node now [waits 2 s](../open/indexer-exits-behind-balancer.md) before it says that it lacks one. A search took its place again at once, so new blocks got none.

**Fix.** A question to the node that named a block has places of its own, and both queues are in order of arrival.

**Test.** `RunnerTest.searchesForLostBlocksLeaveRoomToFetchANewOne`, which fails with one queue for both. The scenario's next run, with that seed, had a whole record.
