# `unkept-pins-shares`: transactions that nobody keeps deny others' large ones their copies

Open, in Ordo. Nothing is lost, since the answer is 4006. It came with the fix of [`flood-starves-copies`](flood-starves-copies.md).

**Found by** a tester of Ordo's fixes.

**How it showed.** About ten addresses each sent a transaction of 248 kB that the node's one keeper refused, since it had a rival. They sent it again every 4 s, and 100 more addresses did so with tiny ones. All waited behind gaps, and so paid nothing.
In a stall, others' puts of 30 and 248 kB then got 4006: 32 of 32, against 0 of 16 before that fix. While finality ran they were answered only once final. Puts of 8 and 600 bytes were all confirmed.

**Cause.** A transaction that is over its address's share, here about 20 kB, is asked for only while less than 2 MiB is asked for and unconfirmed.
`Seeking.admitted` counts a search for as long as it lives, and a client that sends again keeps it alive for ever.

**Which is worse.** We judge the older bug worse, though not by much, and so its fix stays. It took one address, and struck ordinary small transactions.
This one takes many addresses and a rival at every keeper, and strikes only those that are over their share. But it needs no slow keeper and no flood, and it struck every one of those. Neither loses anything.

**The fix that is left to try.** Leave out of the total a search that every keeper has been asked for, and has let time out. No fix has been tried.
A slow keeper also lets searches time out, so this must be checked against the tests of the older bug.

**Test.** "a put is confirmed beside 10 large ones that nobody keeps" in `ordo/test/copies.test.ts` is expected to fail. The same beside 6, which are under 2 MiB, passes.
