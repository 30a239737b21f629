# Noticing a chain that went back

The note has since [come to be synced](../../bugs/fixed/flipped-bit-drops-synced-writes.md).

**The problem.** Deleting the database's write-ahead log lowered the finalized block, and `db verify` passed. What is left is a perfectly consistent
older database, so nothing inside the chain folder can tell.

| Option | Why not, or why |
|---|---|
| Have RocksDB track its logs in its manifest | It covers only logs that are closed, and not a folder restored whole |
| Use the signing log or the mirror | They hold votes, not finality, and a full node has neither |
| A synced note outside the folder | A third sync on the way to every finalized block |
| **An unsynced note outside the folder** | Chosen |

The note, `data/highest-finalized`, is 68 bytes overwritten in place, after the block is durable and before anybody is told. It needs no sync, because only one
direction matters: a power cut can leave it behind the database, but never ahead. So "ahead" always means a loss, and there is no false alarm.

A node that is behind its note says so at every start, and is not caught up until it has that very block again. S9's wait for a fresh block already implied that;
the note makes it hold whatever freshness says. It cannot see a loss of the whole data folder, or of blocks finalized in the seconds before a power cut that also took the note.
