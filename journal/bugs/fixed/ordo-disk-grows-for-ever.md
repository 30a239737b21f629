# `ordo-disk-grows-for-ever`: Ordo kept every state

**Found by** the hour's run on the fast preset, in which Ordo's chain grew by 8 MB a minute at 50 transfers a second.

**Cause.** Every Ordo was an archive. A block's [pages](../../decisions/ordo/ordo-pages.md) hold entries that later states still use, and nothing recorded which.

**Fix.** Ordo keeps the states of its last 4,800U of finalized blocks. Once it has twice as many, it walks those that stay, and deletes each older page that none of them uses (`chain/pruning.ts`).
Nothing is moved or counted, so a pass can be cut off anywhere. A state that has gone gets 4002.

- **Every block stays.** An Ordo cannot join (N11), and the guides name another Ordo as the peer that has them all. So the disk still grows, by the blocks' size.
- **4,800, and not N11's 256,** since Ordo finds a nonce's fate by the states, and clients are promised that many.
- **No history goes unasked.** A folder of an earlier release, or one that was ever opened with `storage.archive`, keeps every state until `ordo init --discard-history`.

| Option | Verdict |
|---|---|
| Count each page's live entries | Not built. One wrong count loses a live page, and old folders have no counts |
| Move live entries into new pages | Not built. Every kept state would need new addresses |
| Walk only the oldest state that stays | It fails two tests: a fork that began earlier, and a block whose ancestors were executed again after a patch, use other old pages |
| Delete, and leave compaction to LevelDB | A wrong guess: see below |
| **Walk every stored state where it differs from its parent, delete, and compact** | Kept |

The folder in MiB just before a pass, for blocks of ten transfers among 20,000 accounts. Each row is one run of the store alone, on a crowded machine.

| At block | 9,600 | 14,400 | 19,200 | 24,000 | 28,800 | 33,600 |
|---|---|---|---|---|---|---|
| Deleting only | 337 | 505 | 673 | 841 | 1,009 | 1,184 |
| And compacting | 337 | 376 | 404 | 399 | 409 | 414 |

**Cost.** A pass there took 5 to 7 s of CPU. It reads the whole state once, in a quarter of the thread, or a sixteenth while blocks or votes wait. No pass over a million accounts was timed.
One live entry keeps its whole page of 2 KiB. By arithmetic, 9,600 blocks of 2,000 transfers hold 50 GB of states.
A new Ordo that serves an indexer from block 0 now needs `storage.archive`, as a Kestrel does.

**Tests.** `ordo/test/pruning.test.ts` checks that exactly the used pages stay, through forks, drops and stops, and that the space comes back. `history.test.ts` runs a real node on 9,600 blocks.
They replace an expected failure that looked only at one key.
