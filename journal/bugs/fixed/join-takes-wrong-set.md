# `join-takes-wrong-set`: a typo in a checkpoint was saved for good

**Found by** a tester of the operator's tools, on real nodes. Rank 3; it breaks P44.

**How it showed.** One digit of a checkpoint's set was wrong. `kestrel join` succeeded, the node never finalized, and the right checkpoint was then refused.

**Cause.** The hash proves the block, but only a justification proves the set's id, and the join needed none.

**Fix.** With no such justification, the join stops if most peers are in another set. Peers that lie can so make it stop, but not go on. And only the first item of an answer can show the checkpoint, since the rest end later sets.

**Cost.** Peers that lie can stop a join.

**Test.** `StateSyncTest.aCheckpointWithAMistypedSetIsNotSaved`.

**A later tester** joined real nodes with the set 100 too high and 2 too low, and both were refused. With it 1 too low, the join was still waiting after 40 s ([`join-waits-for-ever`](join-waits-for-ever.md)). The right one joined.
