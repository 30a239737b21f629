# `ordo-leveldb-folder-unsynced`: a synced write lay in a file with no durable name

**Found by** [the review of Ordo](../../decisions/ordo/ordo-review.md), by reading. No run has lost a write so, since ext4 syncs a new file's name with the file.

**Cause.** When its buffer fills, LevelDB begins a new log. It syncs the folder only later, with the next change of its manifest.

**Fix.** After each batch, Ordo looks at the size of the log that it knows. If that has not grown, the batch went to a new one, and Ordo syncs the folder before the write counts as done.
Syncing the folder after every batch would double the syncs. Its time of change is too coarse to go by.

**Test.** `database.test.ts`, "a write is done only once the name of its log is durable".

**Cost.** One `stat` for each batch, and one sync for each new log.
