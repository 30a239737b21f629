# `pruned-peers`: an old or empty disk never caught up once its peers had pruned

**Found by** the review that listed the bugs of `eb5758e0`.

**How it showed.** A Kestrel and an Ordo started empty beside a Kestrel that had run for longer than it kept blocks. Both stayed at block 0. The first review found it.

**Cause.** A Kestrel kept 4,800 blocks, which is eight hours, however little room they took. Only `join` got past that, which takes an operator, and which an Ordo cannot do.

**Fix.** By default a Kestrel now keeps every block for as long as its disk has room, as N11 asks. An Ordo keeps every block.
Old blocks go only when less than 64 GiB is free, which leaves room for a join and a stall, and the last 20 GiB stay even then.
A first fix kept just those 20 GiB, which are five days of full blocks, although a node may safely come back by itself for the whole lock of 28.

So a node of either client catches up by itself, if it can reach one peer that has had room since it left. After longer than the lock it needs an operator's checkpoint in any case (F12).

**Cost.** Disk. By arithmetic a lock of full blocks takes 117 GB, so the guide now advises 250 GB, where it said 100. A node on the smaller disk keeps about what it did before.
`storage.history_gib` sets a limit. The size is RocksDB's estimate for the bodies, and 1 KiB a block for the rest.

**Still open.** If every peer that a node can reach has joined since, has been given a limit, or has run out of room, nobody has the blocks.
A Kestrel then says `must_join` and waits for its operator, and an Ordo needs a peer with every block.

Only a download of the state could cure that, which Ordo cannot do. We decided against a Kestrel that joins by itself, since a join trusts a quorum for the blocks that it skips.
A node cannot tell blocks that its peers have pruned from a finalized one that it cannot read (D3.1), or that they withhold. It would then take on a state that it should have rejected, and answer from it. That is worse than waiting.

**Tests.** What is still open is an expected failure, `checks/bugs/cases/pruned-peers.ts`. For the rest, `HistoryRoomTest`, `ConfigTest.oldBlocksAreKeptUnlessTheOperatorHasSaidHowMany` and `OldBlocksTest.olderBlocksStayWhileThereIsRoomForThem`. No real node has held 20 GiB of blocks.

**A later tester** ran a real Kestrel with default settings past 5,000 blocks and restarted it; an empty Kestrel and an empty Ordo then caught up from it in 24 s. A disk that runs short was not tried.
