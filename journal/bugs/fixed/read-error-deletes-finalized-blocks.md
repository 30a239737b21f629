# `read-error-deletes-finalized-blocks`: one failed read took Ordo back to genesis

**Found by** a tester of storage, at `5d4a5efb`.

**How it showed.** A lone validator had finalized block 18. At its next start one read of a sound file failed, once. It started from block 0 with no warning, and so did every later start.

**Cause.** Without `paranoid_checks`, LevelDB's recovery passes over a log that it cannot read, and then deletes it. Ordo's binding has no such setting, and Ordo's own checks ran only afterwards.
The same order lost data in two more ways. A folder whose `CURRENT` could not be found was taken for new. And a manifest that was cut between two records cost the tables that it no longer named (`manifest-cut-deletes-tables`).

**Fix.** `chain/recovery.ts` lets LevelDB recover in a folder of symbolic links, where it can delete only links. The real folder takes the new files once every check has passed, `CURRENT` last.
Before that, Ordo reads the manifest itself, and requires the log that it names. LevelDB deletes that log only after a later record, so a cut manifest names one that is gone.

| Option | Why not |
|---|---|
| Build the binding with `paranoid_checks` | Every install would need a C++ compiler and a patch, and a cut manifest would still pass |
| Read the logs first, and then open | LevelDB's own read can still fail |
| Keep links to the logs, and put them back after a bad start | A crash leaves a state that the next start must undo, perhaps after another release has run |

**Tests.** `database.test.ts`. Each refusal there must also leave every file as it was.

**Cost.** A start opens LevelDB three times for each database, where it opened it once. The stored format is unchanged. The data folder's file system must have symbolic links.

## The finalized height

Ordo had `flipped-bit-drops-synced-writes` too. Damage to the last 32 kB of the log looks like a write that a crash cut short, so the node started lower, with at most a warning.
The file `vital-batch` already guarded a divergence against that. It is now also written, and synced, after each finalized block and before anyone hears of it. A database that falls short of it does not open.

It cannot be written beside the block, since a power cut could then leave it ahead of a sound database. So finality waits for one more sync. The lost blocks are not restored: the operator has the node fetch them again.
The saved rounds have no such guard, which would add a sync to each vote. Losing their end is no worse than losing them all, which S3.2 allows for.

The test is "so is a flipped bit in the last finalized block's write", in `disk.test.ts`.
