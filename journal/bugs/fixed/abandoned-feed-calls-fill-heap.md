# `abandoned-feed-calls-fill-heap`: abandoned calls of a feed ended a Kestrel

**Found by** a tester of the fix for [`abandoned-waits-fill-heap`](abandoned-waits-fill-heap.md), at `636c625f`, on real processes.

**How it showed.** A client sent batches of 2 MB whose first call waited for the next block, and hung up. A heap of 1 GB was full in 15 to 32 s.

**Cause.** The server pauses such a call itself, which the first fix missed. What would resume it kept the whole batch.

**Fix.** A request that is put off is kept in a holder, which the end of its connection empties.

**Cost.** None.

**Test.** `RpcServerTest.aCallThatWaitsForNewsIsLetGoWhenItsClientHangsUp`.
