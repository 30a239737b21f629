# `join-waits-for-ever`: a join never ended if its checkpoint's set was off by one

**Found by** a tester of [`join-takes-wrong-set`](join-takes-wrong-set.md), on real nodes. Rank 3.

**How it showed.** `kestrel join` said again and again that no peer had shown the checkpoint, though every peer had that block.

**Cause.** Peers showed another block as the end of the set before. One that does so may be behind, or lie, so the join asked the next, with no limit. A mistyped hash did the same.

**Fix.** It gives up after 30 tries, two seconds apart, and says what to check. A try needs a peer, so a join with none still waits for one.

That could refuse a sound join, which is mended too: see [`join-asks-the-wrong-peer`](join-asks-the-wrong-peer.md).

**Cost.** A sound checkpoint is refused if for a minute every peer is behind it, or lies. Nothing has been fetched by then, so run the command again.

**Tests.** `ValidatorSetProofTest.aCheckpointWhoseSetIsOffByOneIsRefusedInTheEnd`, and the next.

**A later tester** saw real joins give up after about 70 s with the set one too high, and one too low.
