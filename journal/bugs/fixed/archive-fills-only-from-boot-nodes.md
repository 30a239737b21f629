# `archive-fills-only-from-boot-nodes`: an archive never asked its own peers for old blocks

**Found by** a tester, at `5d4a5efb`.

**How it showed.** An archive's boot node went away after its join. It had two peers with every block, and fetched none.

**Cause.** The backfill had connections of its own, which began at the boot nodes alone, under a random identity.

**Fix.** When those bring nothing, it asks over the node's own connections (`ConnectedPeers`). Dialling the peers' addresses would not have done: a caller may give none, and a peer that pins this node would not know the random identity.

**Cost.** Old blocks then share a link with new ones, one answer of at most 2 MiB at a time.

**Test.** `ConnectedPeersTest`.
