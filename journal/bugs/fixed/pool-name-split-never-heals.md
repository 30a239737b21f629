# `pool-name-split-never-heals`: each side kept to its own node of a shared name

**Found by** a tester of the core, at `a0af39e1`.

**How it showed.** Four validators had one boot name, with all four addresses. In a split each reached its neighbour by that name, and after the heal finality stayed stopped.

**Cause.** A name that had led to a peer was never dialled again while that peer stayed.

**Fix.** In a stall a boot name is dialled again every 25 s (N5). If that reaches the same peer it replaces the connection, so it is done only while the two have the same blocks.

Our first mend spared only a peer that was ahead, and so [starved a slow one](redial-starves-slow-peer.md).

**Cost.** A handshake for each name every 25 s of a stall. A name whose peer stays behind [is dialled more seldom](stuck-peer-holds-boot-name.md).

**Tests.** The two of `BootAddressTest` that begin `inAStallAName`. Both testers' scripts passed once with Kestrels. [Ordo's side](ordo-pool-name.md) has its own entry.
