# A mirror with no takeover

**The problem.** A mirror's files are named by a process's list of keys, and a snapshot takes the others over by renaming them. Three bugs came of that: [a lost race](../../bugs/fixed/shared-mirror-stops-signing.md), [a failed read](../../bugs/fixed/read-error-distrusts-sound-log.md), and [a torn file that nobody takes over](../../bugs/open/torn-mirror-of-removed-key-halts.md).

Any layout must let processes on several machines write at once with no lock, and must not grow without end. A copied data folder is just like its original, so no process can know that another has stopped. These were weighed by reasoning, and none was built.

| Layout | Against it |
|---|---|
| A file for each process, never deleted | It grows with every start, and each start reads it all. A supervisor that restarts a failing node makes thousands a day |
| The same, but a process deletes its forerunner's file | With a restored folder, the forerunner may be running. It can append between the read and the deletion, and that vote is lost |
| The same, but only files that are days old | A frozen machine wakes into the same race, and safety would rest on clocks |
| A file for each change, never appended to, and deleted once a snapshot covers it | It has no race, and no torn file. But a new name needs the folder synced, so each vote waits for two syncs where it waits for one |
| A file for each key | A batch of 600 keys would take 600 syncs, and two processes with one key still meet |

**Choice.** The layout stays. Renaming is the only step found that tells a live writer of a deletion at no cost to a vote. The file for each change is the one to measure, if this gives another bug.
