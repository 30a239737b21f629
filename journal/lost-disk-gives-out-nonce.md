# `lost-disk-gives-out-nonce`: a node that lost its disk gives out a nonce that it had accepted (open)

**Found by** a tester of clients, on real nodes of both. Rank 2; it breaks P33 and P34.

**How it showed.** A wallet had 2,570 accepted transactions waiting when its node lost its data folder. Once that had caught up, it gave 52 as the next nonce. A transfer took it, and the accepted put of that nonce never ran. With 60 waiting, gossip had refilled the pool in time.

**Cause.** A peer keeps the second copy ([`one-copy`](one-copy.md)), but never hands it back. The node counts only what gossip has brought.

**Why it is left.** The node would have to ask for its copies, and learn when it has them all, which takes new messages. Even then it cannot know who its keepers were, or whether one is away. That was not built.

**What was tried.** A Kestrel that started on a running chain answered 4005 for every nonce until F was five slots past its start. The tester's case then passed, in the one run that was made.
It was not kept. It only gives gossip time, so by reading it misses a longer queue, a slower link, and a payment that waits for funds, which its keeper does not offer.
And a new node cannot be told from one that lost its disk, so every new node would refuse all wallets at first. R1.1, both checkers and Ordo would have to change with it. The other tests were not run against it.

**To avoid it,** a wallet does not reuse the nonce of an accepted payment until it knows how that ended. [The guide](../docs/applications.md) says so.

**Test.** `LostDiskNonceTest` is expected to fail. A new node stands for the one that lost its disk.
