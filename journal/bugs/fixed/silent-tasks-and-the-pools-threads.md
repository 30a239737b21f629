# Tasks that could fail in silence, and two slips in the pool

**Found by** a review of the code at `4ade88f4`. None was seen on a real node.

| Fault | Fix | Test |
|---|---|---|
| Four futures in `CopyService` and `PoolService` were dropped. A failure was not logged, and could leave clients waiting for ever | `Threads.heed` stops the node, as for any task that throws | `SystemThreadsTest.aTaskThatNobodyWaitsForCannotFailInSilence`, of `heed` alone |
| A program was marked as compiled ahead, though a full queue could drop the task | It has threads of its own | None |
| Whoever let go of the pool's lock told wallets the news, so an author could spend its slot on that | The builder takes the lock without telling. Whoever made the news still tells it, so it takes no longer | `TransactionPoolTest.anAuthorIsNotMadeToTellWallets` |
| `Rechecks` held each suspect until it was polled, once for each time | Each is there once, and leaves with the pool | `TransactionPoolTest.aSuspectThatHasLeftThePoolIsLetGo` |

Error Prone's `FutureReturnValueIgnored` is still off, so other dropped futures may remain.
