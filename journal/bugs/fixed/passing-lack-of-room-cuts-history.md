# `passing-lack-of-room-cuts-history`: one second without free space deleted old blocks

**Found by** a tester of passing faults, at `4ade88f4`.

**How it showed.** For one second `statvfs` failed, or another file filled the disk. The node forgot every block that it might, with its receipts, and warned in that same second.

**Cause.** `File.getUsableSpace` gives 0 on an error, and `BlockUpkeep` acted on each reading at once.

**Fix.** `FreeSpace` throws, and without an answer nothing is forgotten. `HistoryRoom` goes by the most room of the last one to two hours, counted in blocks. Beyond that, the allowance falls by one block's bytes for each new block, which also covers a shortage at a start, when there is no earlier reading. It is in bytes, or forgetting two empty blocks for each full one would fill the disk. The snapshot's check and `disk_low` no longer take a failure for 0 either.

**Tests.** `HistoryRoomTest`. `SmallDiskTest` still shows that blocks never fill a disk.

**Cost.** When another program fills the disk for good, the node frees room slowly and late. It may then stop for lack of room, where it used to give up its history. Lowering `history_gib` still acts at once.
