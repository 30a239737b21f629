# A log that signs in any order

*Superseded by [a node answers every wish](pairs-answer-every-wish.md).*

**The problem.** A node's own log lets a key sign only at or above its highest vote (S3). That is small and simple, and it is right for one honest node.
A signer has two nodes, which may be rounds apart, and one of which may be mad. Under S3, one wish for round 2^40 would silence the key for ever.

**Options.**

| Option | Why not |
|---|---|
| Keep S3, and refuse a round that is far ahead unless it comes with a quorum's signatures | The signer would have to know the validator sets, and so follow the chain |
| Keep S3, and limit how fast the position may rise | Set ids jump, and an honest node that is catching up looks just like a mad one |
| **Remember every place that was signed, and sign in any order** | Chosen. The log grows until both nodes have claimed, for 1,024 slots, to be past a place |

Order plays no part in the argument for safety in `spec/safety.md`, which needs only one vote for each round and kind, each from a completable view.

**What broke on paper.** The spec first gave the signer a node's mirror, which holds the highest vote (S10). With any order that is unsound. A log signs round 9, is backed up,
signs round 5, and is restored: the mirror still says 9, so the old copy is trusted, and round 5 can be signed again. The signer's mirror now counts the log's records instead.
`PairSignerTest.anOldCopyThatLacksOnlyALowerVoteIsUntrusted` is that story.

**The format.** A node's log writes each key's whole log at every change, which is three rounds of votes. Here that would be up to 2,048 slots of votes for each key.
So the signer has its own file, in which a record is a ballot and a bit for each key that signed it. It shares the node's code for torn writes and snapshots, and the same `history` commands work on it.

**What it costs.** A node that signs alone can spend places that the chain has not reached, 32 at once and then six a slot. The key then has a useless vote in each of those rounds.
We found no way to tell such a node from one whose partner is merely behind, short of following the chain.
