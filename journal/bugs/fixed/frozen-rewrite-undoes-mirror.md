# `frozen-rewrite-undoes-mirror`: a process could undo another's writes to a shared mirror

**Found by** a review of `7cca5b06`, by reading. [The earlier fix](slow-rewrite-lowers-shared-mirror.md) had admitted the gap.

**How it showed.** All processes with one list of keys wrote one file. A rewrite compared it with what it had read, and then renamed its own over it.
Frozen between the two, it wiped whatever a standby had written meanwhile, against S10.

| Cure | Verdict |
|---|---|
| A lock on the mirror | A frozen process keeps its standby out, and a network volume drops a suspended machine's lock |
| One file for each data folder, as the review proposed | A standby made from a backup or an image has the same name for its folder, and the race is back |
| One file for each opening, never deleted | Safe, but grows by up to 256 KiB at each start |
| Delete what was just read | Loses a change that is appended between the read and the deletion |
| **One file for each opening. A snapshot renames the others, reads them, and then deletes them** | Chosen |

**Why it holds.** After each append a process lists the folder. If its file still has its name, any rename comes later, and the read that follows it sees the change.
If not, or if another writer's file is there, it writes a snapshot. That also keeps the order of the writes, which decides trust between equal logs.
A reader lists the folder before and after, and begins again if the two differ.

**Beside `7cca5b06`.** The records are the same, and that release reads every file of its chain, so each hears the other. Its common file is read and left alone, since its process stops without it.
Only a damaged one is taken over, or it would cost trust at every start. Two processes of that release can still undo each other.

**Cost.** One listing for each batch of signatures, and one more sync of the folder at a start. The spec did not change.

**Not tried.** A network file system. The argument needs a listing to show every rename that has ended, which NFS's revalidation at `opendir` should give.

**Test.** `SharedMirrorTest` freezes a writer before each step of an append and of a snapshot, while another does either, and races three writers on real files.
The code of `7cca5b06` loses a seal in both. By hand, signers of both releases also wrote one folder in turn and at once, and each then read all five seals.
