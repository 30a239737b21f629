# `indexer-exits-at-rate-limit`: Subsquid exited at -32005

**Found by** a tester of the public service, at `5d4a5efb`.

**How it showed.** It exited at a public node's first refusal.

**Cause.** It waits and tries again only if the message has the words "rate limit".

**Fix.** The message is "Rate limit exceeded".

**Cost.** None.

**Test.** `PublicServiceTest.theCallsOfABatchCountTowardsTheRateOfTheirOwnAddress`.
