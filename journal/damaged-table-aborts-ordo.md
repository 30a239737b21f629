# `damaged-table-aborts-ordo`: a zeroed sector ended Ordo with a C++ assertion

**Found by** a tester of storage, at `5d4a5efb`.

**How it showed.** With one sector of a table zeroed, 11 of 12 starts died of SIGABRT, and named no folder.

**Cause.** Ordo puts checksums on its values, but LevelDB parses keys and indexes unchecked, and its binding keeps the assertions. Zeros decode as an empty key.

**Fix, in part.** Before LevelDB opens, Ordo checks every block of the newest 128 MiB of tables against LevelDB's own checksums (`chain/level-files.ts`). It names a damaged table, and does not start.

Damage to an older table could still end every start so. Each start now leaves an empty file in the folder, until it closes the database or has run for ten minutes (`chain/starts.ts`).
One that finds two checks every table. A supervised node that keeps aborting therefore comes to name the table, and stops.

An abort later than that was never explained, and [pruning](ordo-disk-grows-for-ever.md) reads old tables every few hours. So a running node also checks the older tables, once after each start, and stops with the name of one that is damaged.

**Still open.** An abort names no cause if a read comes before that check, or the damage after it. The next start names the table. No answer is wrong.

| Option | Why not |
|---|---|
| Check every table at each start | Ordo keeps every block, so a start would read the whole chain |
| Check them after any unclean end | Every power cut would then keep a large node away for minutes |
| Check a table before the first read of a key in it | LevelDB's compactions read tables too, on a thread of their own |
| Handle SIGABRT | `abort` ends the process before Node runs a handler |
| Build the binding with `verify_checksums` | The whole cure, but every install would need a C++ compiler and a patch |

**Tests.** `database.test.ts`, "each zeroed sector of a table is named as damage". The one after it, on a large database, is expected to fail. The next three cover the later checks.

**Cost.** A start reads up to 128 MiB, or the whole database if the last two were each killed within ten minutes. It reads the rest while it runs, at up to 20 MB a second. Damage to a record that the node would never have read now stops it too.
