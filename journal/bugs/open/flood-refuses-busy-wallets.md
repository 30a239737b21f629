# Under a flood, a busy wallet that outranks it is refused

**Found by** the author of [the door's one measure](../../decisions/node/one-measure-at-the-door.md), at `4737d94a6`. It is probably a regression from that change.

**How it shows.** In one run of `floods/many-addresses`, 37% of the ordinary payments were refused at least once, and their p99 was 141 s, against a bound of 30. It was 13.7 s at `afa24df7`. The outbidders' was 31 s, and the price peaked at 1.375, where 1.5 is asked. None was lost.
The run shared five crowded cores with three other networks. Over half of the blocks in the flood were backups', and the wallets' Ordo finalized nothing for minutes, which the checker counts as two violations. The earlier rule was not run under those conditions.

**Causes,** by reading. Their shares are not traced.

- An address's age counted what waits behind a nonce gap. A wallet that sends many nonces at once gets gaps from its first refusals, and is then refused for their age, which makes more gaps. Kestrel no longer counts those (`WaitLimitTest.oneOldGapDoesNotCostAnAddressItsRoom`), but the scenario has not been run since.
- The flood's own oldest are outranked by its newest. To save them, every node narrows to its last share for a few blocks, also for payments that would have left room enough.

**Test.** `WaitLimitTest.whatLeavesAFloodMostOfEachBlockIsNotRefusedForIt` shows the second, and is expected to fail.
