# `flood-starves-copies`: one client's flood kept others' payments from their copies

Seen in Ordo. Nothing was lost, since the answer was 4006. It came with the fix of [`one-copy`](one-copy.md).

**How it showed.** A tester of the fixes gave a node one keeper, which ran a quarter of the time, and flooded the node with transactions of 250 kB. Other wallets' puts of 600 bytes got 4006: 8 of 29 beside one address, and 9 and 12 of 31 beside 250.

**Cause.** The node asked for every copy at once, so an honest Keep queued behind the flood.

**Fix.** Addresses share 2 MiB that may be asked for and unconfirmed, and one has at most 512 KiB. An address whose transaction is over its share may ask for that one while the total allows.
In one run of each, 0 of 29 got 4006 beside one address, and 2 of 31 beside 250.

**Cost.** One address has at most 512 KiB confirmed for each round trip to a keeper. Its later transactions wait behind those that nobody keeps.

**What is left.** Many addresses can still put 2 MiB, and the repeats of it, before an honest Keep. So a keeper that is very slow can still miss the deadline. "a slow keeper confirms a put in time beside 40 flooding addresses" is expected to fail, and the same beside one address passes.

**Test.** The two "a flood from … addresses puts little before another's Keep" in `ordo/test/copies.test.ts`.

**A later tester** found on real nodes that the fix lets about ten addresses hold the 2 MiB, by repeating large transactions that a healthy keeper refuses. Beside 100 more addresses, others' puts of 30 and 248 kB then got 4006 in a stall (32 of 32, and 0 of 16 before the fix) and otherwise waited for finality, while small ones were confirmed at once ([`unkept-pins-shares`](unkept-pins-shares.md)).
