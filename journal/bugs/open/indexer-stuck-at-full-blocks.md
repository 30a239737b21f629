# `indexer-stuck-at-full-blocks`: Subsquid could not pass a run of full blocks

**Found by** a tester of the public service, at `5d4a5efb`.

**How it showed.** On the fast preset it exited with "the batch's answer is too large", at the same place each time.

**Cause.** It asks for ten blocks' events in one batch: 31 MiB of hex.

**Fix.** The guide and its indexer set `maxBatchCallSize`, and the error states the limit. No change to a node can do without that: a batch has one answer, and the tester's try with a limit of 64 MiB hung the indexer, probably at its own WebSocket's limit of 24 MiB.

**Cost.** An indexer needs one setting besides the address.

**Test.** The indexer's test runs with the setting, but not through such blocks. `HttpTurnsTest.aBatchOfTenFullBlocksEventsIsAnswered` is expected to fail.
