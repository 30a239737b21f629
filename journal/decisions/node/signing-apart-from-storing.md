# No vote waits for the database

## The problem

A review of `7cca5b06` read that RocksDB may put a writer to sleep, and that one thread both stored bodies and signed. So a vote could queue behind the body of any block, and no metric would say why.
Nobody has measured a stall on a node. But a vote waited for the database in four ways, and two of them cost a sync even when it was well.

| A vote waited because | Now |
|---|---|
| One thread stored and signed | The thread `sign` saves the rounds, logs and signs, and never writes to the database. `disk` stores, forgets and finalizes |
| An import wrote its block, under the lock that finality holds while it syncs | The store shows a block as soon as it is given, and `disk` writes it |
| Only four tasks could wait for the state's database, which is two blocks | Up to 64 can, while their rows fit in one of its buffers. Four blocks always can |
| The engine signed nothing while F was being stored | It goes on through a routine move (F10) |

`kestrel_database_stall_seconds_total` is RocksDB's own count of that sleep, for both databases. Timing our writes would have mixed it with syncs, and RocksDB's full statistics cost every call.
S3's order is unchanged, and all its syncs are on `sign`.

## Signing while F is stored

| Option | Verdict |
|---|---|
| Move F at once, and hold back only the news | Every message and answer that names F would need a second, durable F. Not built |
| Go on with the rules, as if the move were not due | Built first, and wrong. The next round woke for the block that was being finalized, and voted for it again on the timer: two rounds for each block |
| **Go on, with that block standing for F in the rules of a round** | Chosen. The votes are those that the spec's order gives |

It still waits when a move could change who may sign: for a change block, and for any echo, since a claim looks like every other. It also waits while it holds a rejected block, while the move would change its head, and once finality has stalled, which bounds how far it runs ahead at 3U.
The saved rounds then name an older F, and so keep more blocks. A crash loses only a move that nobody was told of.

`no_slowdown` was not chosen. It makes a stalled write fail at once, and the writer must then hold the block and try again, which is the same wait in our own code.

## What it gains

With the database's writers stuck, a validator authors, prevotes and precommits the following blocks (`DurabilityTest.norBehindADatabaseThatHasStalled`). Before, it signed for one block if only `disk` was stuck, and for none if the store's lock was held.
With a healthy disk no gain showed in `lab bench member`, whose blocks do not arrive while F is stored. A stall of the state's database is covered by no test: its bound is by reading.
