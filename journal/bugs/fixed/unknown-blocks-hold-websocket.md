# `unknown-blocks-hold-websocket`: questions about unknown blocks held up a WebSocket

**Found by** trying [the wait for a block](../open/indexer-exits-behind-balancer.md), which caused it. Rank 3.

**How it showed.** 3,000 such questions held a connection for 12 s.

**Cause.** Each waits for 2 s, and the server stops reading a connection that has 256 unanswered requests.

**Fix.** About 64 may wait on one connection. The rest are told at once that the node lacks the block.

**Not chosen.** Letting all wait, and reading on. Each is looked at 20 times a second, so they would use up their address's share of the workers, and delay it all the same.

**Cost.** Those beyond 64 get 4002 for a block that is a moment late. A batch counts as one, and an HTTP connection has one request at a time, so no indexer behind an HTTP balancer meets that.

**Test.** `RpcServerTest.requestsThatWaitForBlocksAreTooFewToStopTheirWebSocket`. Without the fix all 600 of its requests waited. On a real node, a call behind 4,000 such questions now took 85 ms. A tester of the clients had seen 18 s, on busier cores.
