# `unkept-pins-shares`: transactions that nobody keeps denied others' large ones their copies

Seen in Ordo. Nothing was lost, since the answer was 4006. It came with the fix of [`flood-starves-copies`](flood-starves-copies.md).

**Found by** a tester of Ordo's fixes.

**How it showed.** About ten addresses each sent a transaction of 248 kB that the node's one keeper refused, since it had a rival. They sent it again every 4 s, and 100 more addresses did so with tiny ones. All waited behind gaps, and so paid nothing.
In a stall, others' puts of 30 and 248 kB then got 4006: 32 of 32, against 0 of 16 before that fix. While finality ran they were answered only once final. Puts of 8 and 600 bytes were all confirmed.

**Cause.** A transaction that was over its address's share was asked for only while less than 2 MiB was asked for and unconfirmed. A search counted for as long as it lived, and a client that sent again kept it alive for ever.

**Fix.** What counts is now each keeper's [backlog](flood-starves-copies.md). An ask leaves it once it or a later one is confirmed, or a keeper of 64 KiB a second would have got past it.
Addresses take turns in what is over their shares, and those whose last such ask went unconfirmed come last.

**Cost.** A refusal is silence, so beside such a flood a large transaction can wait 4 s for each turn, unless the keeper confirms something else meanwhile. Addresses that are new compete with a new client for every second turn, once each.

**Test.** The four "puts of … bytes are confirmed beside … large ones that nobody keeps" in `ordo/test/copies.test.ts`.

**A later tester** flooded a real Ordo in a stall from 30 addresses with large transactions and 100 with tiny ones, which its one keeper refused. Puts of 600 bytes to 248 kB were confirmed 99 times, and got 4006 only while the keeper was paused.
