# One payment that missed its authors closed every door

**Found by** reading [the door](../../decisions/node/one-measure-at-the-door.md), at `43764723a`, and with a model of its queues. It was not seen on real nodes.

**How it showed.** In the model, at two thirds of the fast preset's capacity, one payment in 10,000 waited 5U to be offered again. 5% of all payments were refused.

**Cause.** A queue had the age of its oldest, though the blocks that passed that over had space for it, and no refusal could help it.

**Fix.** Only [tight blocks](../../../spec/policy/pool.md#admitting-r51) count for the age of the network's queues.

**Test.** `WaitLimitTest.aPaymentThatMissesBlocksWithSpaceKeepsNobodyOut`.

**Cost.** A block that is full only by its fuel is not tight until it leaves a queue. So a lone call that such blocks pass over, with nothing else waiting, no longer narrows the door.
