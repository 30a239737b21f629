# `damaged-table-aborts-ordo`: a zeroed sector ended Ordo with a C++ assertion

**Found by** a tester of storage, at `5d4a5efb`.

**How it showed.** With one sector of a table zeroed, 11 of 12 starts died of SIGABRT, and named no folder.
Tests that damage a table of an open database, at `f01af494`, showed two more faults. A read of a record in the zeroed sector could give a wrong result, with no error. And a table that was cut short raised SIGBUS.

**Cause.** Ordo puts checksums on its values, but LevelDB parses keys and indexes unchecked, and its binding has no option to change that. Zeros decode as an empty key, which fails an assertion.
LevelDB also maps its tables into memory, where a failed read is a signal.

**Fix.** `bin/build-leveldb` compiles the sources that the binding ships, with three lines changed. Every block is checked as it is read, by a compaction too. No file is mapped.
And a list of keys fails if it has passed over a damaged block, even if it ends at its limit, which a tester of the first two changes found.
A read of a damaged block then fails, and the node stops with a line that names the folder and says what to do. A compaction that meets one keeps the table, and the next write fails so.

Two earlier checks remain, since they name the table, and find damage that nothing has read yet. A start checks the newest 128 MiB of tables (`chain/level-files.ts`), and a running node checks the rest once.

| Option | Why not |
|---|---|
| Only those two checks, and all tables after two early ends | That was the fix at `f01af494`. A read could come before the check, or the damage after it |
| Check every table at each start | Ordo keeps every block, so a start would read the whole chain |
| Check a table before the first read of a key in it | Compactions read tables too, on a thread of their own |
| Handle SIGABRT | `abort` ends the process before Node runs a handler |
| LevelDB's `paranoid_checks` | It does not cover plain reads, and it refuses a log with a damaged end |

**Tests.** In `database.test.ts`, "a sector that is zeroed later" and the two after it. With the publisher's binary they end in a wrong read, SIGBUS and SIGABRT. "Each zeroed sector of a table is named as damage" covers the start.
They replace an expected failure which asked a start to find damage in any table, and the test of counting early ends.

**Cost.** Building takes g++, and about 30 s of CPU once for each install of Ordo's packages. A random read of 1 kB from the page cache took 9 to 14 µs of CPU, where it took 6 to 8, in three alternate runs on a busy machine.
A start reads up to 128 MiB, and the rest is read at up to 20 MB a second. Damage to a record that the node would never have read stops it too.

## `ordo-runs-on-unchecked-leveldb`

**Found by** a tester of that fix, at `c9554e80`. A plain `npm ci` deleted the compiled binary, nothing was rebuilt, and the binding fell back to its publisher's in silence. A table that was cut short then raised SIGBUS again.

**Fix.** Ordo counts as stale while that binary is missing, and opens no database unless that is the one that was loaded.

**Test.** `database.test.ts`, "no database opens on the publisher's LevelDB". The rebuild has no test, and was tried once.
