# `join-waits-for-ever`: a join never ended if its checkpoint's set was off by one

**Found by** a tester of [`join-takes-wrong-set`](join-takes-wrong-set.md), on real nodes. Rank 3.

**How it showed.** `kestrel join` said again and again that no peer had shown the checkpoint, though every peer had that block.

**Cause.** Peers showed another block as the end of the set before. One that does so may be behind, or lie, so the join asked the next, with no limit. A mistyped hash did the same.

**Fix.** It gives up after 30 tries, two seconds apart, and says what to check. A try needs a peer, so a join with none still waits for one.

**Second fix.** A tester had a sound join refused, with one boot node that was behind and one that had itself joined. A try's two requests went to them in turn, so the one that had the header was never asked for it. Every tenth try now asks each peer alone.

**Cost.** A sound checkpoint is refused if for a minute every peer is behind it, or lies. Nothing has been fetched by then, so run the command again. Slow peers can make each tenth try take minutes.

**Tests.** `ValidatorSetProofTest.aCheckpointWhoseSetIsOffByOneIsRefusedInTheEnd`, and the next two.

**A later tester** saw real joins give up after about 70 s with the set one too high, and one too low. With the second fix, the sound join that had been refused took 27 s, in 2 of 2 runs.
