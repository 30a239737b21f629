# One module writes files

## The problem

A review of `7cca5b06` counted eight ways to write a durable file. With `strace` it saw that one of them, the snapshot's, renamed its file and synced nothing.
So a snapshot was reported as written, and a power cut could leave it short. A join would have refused it, so the file was lost and no state was wrong.
Listing every call that writes found a second: the genesis file was never synced, and had a root of zeros until its last write.

No test that kills a process can see either.

## Options

| Option | Verdict |
|---|---|
| Add the two syncs | Leaves the cause |
| Everything through `Disk` | It takes whole arrays, and names in one folder. A snapshot has 40 GB, and an operator may name a pipe or a link |
| Everything durable | The shadow's record would cost three syncs a block, and `ManifestNote` is built to need none |
| One record format for the signing log and the journal of transactions | Changes stored bytes. The journal already writes through `Disk`, and its format survives damage in the middle, which the log must refuse |
| **A module `files`, and a check that nothing else writes** | Chosen |

The module depends on nothing. A caller chooses by name between `DurableFiles`, `Disk` and `LosableFiles`, so a missing sync can be seen in a review.
`LayoutTest.onlyOneModuleWritesFiles` lists the JDK's and Jackson's calls that write, rename or sync. It allows `PagedFile`, for the rows, and the terminal.
The two copies of the POSIX lock and the three of "sync every folder above" became one each. No stored byte changed.

## Syncing in pieces

Every long file is synced after each 4 MiB, so that a vote's sync never finds gigabytes ahead of it.

## Tests

`SyncsTest` asks the flight recorder what was synced, for a snapshot and a genesis file too.
