# `stale-but-not-found`: the guide's own procedure paid twice in a stall

**Found by** a tester of the clients and connectors. Rank 1; it breaks P20.

**How it showed.** Finality stalled under load, and a wallet's node died. The wallet sent the same bytes to another Kestrel, and got 1010 `stale`. It looked them up, as the guide says, and got null.
So it signed another payment, and both were finalized.

**Cause.** `stale` was judged at the head, and the search ends at F. The pool's memory of the blocks between holds only 32,768 hashes.

**Fix.** R3.1 now gives 4005 for `stale` unless the program says the same at F. So after 1010, the block that used the nonce is one that the search covers.
The guide now says that after a lost answer any error speaks only of the last sending, and to search after every 1010.

**Cost.** One more call of the program for each stale transaction. A rival of an unfinalized payment gets 4005 until that is final.

**Test.** `SendingAgainTest.aNonceIsStaleForGoodOnlyOnceAFinalizedBlockHasUsedIt`, which failed without the fix.

## In Ordo

Ordo follows the same rule, at the same cost. The test is "a refusal that a missing block could change is final only with F of this slot" in `ordo/test/rpc.test.ts`.

**A later tester** saw 4005 from both clients on real processes, but made the guide's procedure pay twice in two other ways: when a stall ended and F moved by 64 blocks at once, since the index then lags behind F, and through a node that had joined after the payment. Each gave 1010 and then null, with a `searchedTo` or `searchedFrom` that left the payment's block out.
