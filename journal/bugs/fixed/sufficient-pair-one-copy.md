# `sufficient-pair-one-copy`: a pair with a quorum's keys accepted with one copy

**Found by** a tester of the fix of [`one-copy`](../open/one-copy.md). Rank 2; it breaks P34.

**How it showed.** A signer held every key. One node of its pair was cut off, accepted a payment at once, and lost its disk. The other node went on finalizing, and the payment was lost. Both clients did so.

**Cause.** R5.3 spared any node that signs for a quorum, since the network would not outlive it. That is false of a pair.

**Fix.** Only keys that a node holds itself count.

**Cost.** A node behind a signer needs a vetted peer to accept anything, even if that signer has every key.

**Test.** `PartnerTest.aSignersQuorumDoesNotSpareANodeItsCopies`, which failed without the fix.

**Second fix.** A node that holds a quorum itself still kept one copy beside a peer. It now seeks a copy whenever it has a vetted peer, at the cost of a round trip, or of waiting for finality if that peer is silent.
The test is `TwoCopiesTest.aNodeThatSignsForAQuorumIsNotContentWithOneCopyWhileItCountsAPeer`, which was an expected failure. Ordo's is "and it needs one all the same while it has a vetted peer" in `ordo/test/copies.test.ts`.

With no peer, such a node accepts with one copy. It may be the network's only node, and the blocks that it then finalizes are on that one disk too.

**A later tester** ran the script again on real nodes once Kestrel was mended, and the Kestrel of the pair answered 4006.

**A later tester** also ran it on real nodes once both clients were mended, and each answered 4006.

**A later tester** ran it on the pair's Ordo too, which answered 4006 when cut off. Before the cut, both nodes accepted payments.

**A later tester** gave a real node of each client a quorum's keys and one silent vetted peer: a payment behind a gap got 4006, and one that could run was accepted. With no peer, each accepted at once.

**A later tester** gave a real Ordo every key and one peer. It answered 4006 while the peer was paused, and a payment that it had accepted before was finalized though its own record was deleted.
