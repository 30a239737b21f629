# `flipped-bit-drops-synced-writes`: the finalized height could go back unnoticed

**Found by** the review that listed the bugs of `5d4a5efb`. A tester also found `highest-finalized` damaged after power cuts.

**How it showed.** A flipped bit in RocksDB's log drops every later write. [The note that guards F](../../decisions/node/chain-gone-back.md) was not synced, so a power cut could take it back too, and the node would answer from below a block that it had called final.

**Cause.** We had saved a sync. The note also had one copy, was written after the store showed the new F, and was ignored if it could not be written or read.

**Fix.** The store calls `HighestFinalized` between making F durable and showing it, so `db import` and `join` are covered too. The note is synced. It has two copies on separate pages, written in turn: a torn write leaves the block before, and nobody has heard of the torn one. A note that cannot be written or read stops the node.

The dropped blocks are still fetched again from peers, and the node does not count as caught up until then. A second copy of each block would double what a node writes, for data that every peer has.

**Cost.** A third sync before each finalized block is told, of one page and no metadata. The file grows to 8 KiB. Its first copy has the old form, so old notes are read as they are.

**Tests.** `SyncsTest.theNoteOfTheHighestFinalizedBlockIsSyncedForEachBlock`; `HighestFinalizedTest.aWriteThatIsTornLeavesTheBlockBefore` and `aBlockThatCannotBeNotedIsShownToNobody`.
