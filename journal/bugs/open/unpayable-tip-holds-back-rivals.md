# `unpayable-tip-holds-back-rivals`: a replacement that could not pay kept its rival out

**Found by** reading R5. Rank 3.

**How it showed.** In the pool's tests, a sender replaced a payment, and could then pay for the first but not for the tip. Neither was offered.

**Cause.** Only a record's leader was offered, and a lack of funds does not end its lead.

**Fix.** If the program refuses the leader for `fee`, the node offers the next in line. The leader is still asked first at each head, and takes over once it can pay.

**Not chosen.** Taking the lead from it would let an equal rival in while a payment only waits for funds.

**Cost.** A payment that was replaced runs more often than it did. A new rival must still outbid the tip that cannot be paid, and so must the first payment at a node that keeps only the replacement.

**Test.** `SetAsideTest.aReplacementWhoseTipCannotBePaidHoldsBackNoRivalAndLeadsOnceItCan`.

## Still open

A tester of the clients, at `c66272a4`, gave the replacement to every author, and the first payment to another node. The account then paid nothing until it was funded, in three runs of three. With the replacement at one author of four, it went on.

It is left because such an author cannot tell which of the two was signed first. If it took the cheaper one, a later payment with no tip would displace an accepted one that only waits for funds.
`SetAsideTest.norDoesItAtANodeThatKeepsOnlyTheReplacement` is expected to fail.
