# `join-asks-the-wrong-peer`: a sound checkpoint was refused, though a peer could show it

**Found by** a tester of the fix of [`join-waits-for-ever`](join-waits-for-ever.md), in two of two runs on real nodes. Rank 3.

**How it showed.** A join had one boot node that was behind the checkpoint, and one that had itself joined. It gave up after 64 s, and blamed the checkpoint or the boot nodes.

**Cause.** A try's two requests went to the peers in turn, so the one that had the header was never asked for it.

**Fix.** Every tenth try asks each peer alone.

**Cost.** Slow peers can make each tenth try take minutes.

**Test.** `ValidatorSetProofTest.aJoinedPeerShowsTheCheckpointThoughTheHeaderIsNeverItsTurn`.

**A later tester** saw the join that had been refused take 27 s, in two of two runs.
