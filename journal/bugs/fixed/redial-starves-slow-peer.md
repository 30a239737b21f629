# `redial-starves-slow-peer`: dialling a boot name again threw away a block on its way

**Found by** a tester of the first mend for [`pool-name-split-never-heals`](pool-name-split-never-heals.md) (`de7e1e9d`, `e9280797`), which had caused it.

**How it showed.** In a stall, a peer that needed over 30 s to fetch a block never got it.

**Cause.** A stalled node dialled its boot name again every 25 s. A dial that reached the same peer replaced the connection, and what that was carrying was lost. Only a peer that was ahead was spared.

**Fix** (`f139fed9`). The name is dialled again only while the peer's Status gives the node's F, and a head on the node's chain above which no block is over 5U old (N5). The tester's script then passed once with Kestrels.
Ordo [keeps the old connection](ordo-pool-name.md) instead (`80594e35`).

**Cost.** A name whose peer stayed behind for good was not dialled again, which [was a bug too](stuck-peer-holds-boot-name.md). Its mend has replaced this one: the dial now ends before it can cost a connection.

**Tests.** Those of that mend.

This entry was written later, from those commits. They do not say whether the first test was seen to fail without the fix.
