# `flood-starves-copies`: one client's flood kept others' payments from their copies

**Found by** a tester of the fixes, in Ordo. Nothing was lost, since the answer was 4006. It came with the fix of [`one-copy`](../open/one-copy.md).

**How it showed.** The tester gave a node one keeper, which ran a quarter of the time, and flooded the node with transactions of 250 kB. Other wallets' puts of 600 bytes got 4006: 8 of 29 beside one address, and 9 and 12 of 31 beside 250.

**Cause.** The node asked for every copy at once, so an honest Keep queued behind the flood.

**First fix.** Addresses shared 2 MiB that could be asked for and unconfirmed. In one run of each, 0 of 29 got 4006 beside one address, and 2 of 31 beside 250.
But 2 MiB and its repeats were still too much for a very slow keeper, and what nobody kept could [hold all of it](unkept-pins-shares.md).

**Fix.** The node bounds each keeper's backlog, repeats included (`ordo/src/network/backlog.ts`). Addresses share 256 KiB that they may ask for at once, and take turns in 512 KiB more.
Nothing is repeated to a keeper that may still be working on it. So one that gets through 64 KiB a second reaches a new small payment within about 16 s.

**Cost.** All addresses together have about 768 KiB confirmed for each round trip to a keeper, where it was 2 MiB.

**Test.** In `ordo/test/copies.test.ts`, the two "a flood from … addresses puts little before another's Keep", and the three "a slow keeper confirms a put in time…".

**A later tester** flooded a real Ordo from 250 addresses, with one keeper that ran a quarter of the time. All 39 puts of 600 bytes were confirmed, in one run.
