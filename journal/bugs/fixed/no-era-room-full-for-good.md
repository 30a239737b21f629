# `no-era-room-full-for-good`: payments with no era had to go one at a time

**Found by** reading, as [the cost of keeping them for ever](../open/outage-drops-accepted-payments.md). Rank 2.

**How it showed.** Once strangers had left a node all the transactions with no era that it would keep, any wallet's second one got 1016, for good.

**Cause.** R5.1 then took only those that are next to run.

**Fix.** They may also use the room for payers. An address gets two places there for each of its payments that is finalized, so a wallet's runs grow as it pays, and all further growth is paid for.

**Cost.** A new address still begins with one at a time.

**Test.** `AcceptedRoomTest.aPayerMaySendSeveralWithNoEraThoughTheNodeKeepsTooManyOfThose`.
