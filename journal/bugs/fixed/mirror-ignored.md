# `mirror-ignored`: a key signed twice although its mirror showed that its log was old

**Found by** the review that listed the bugs of `eb5758e0`.

**How it showed.** Ordo voted twice after a launch, after `history trust`, and after rejoining, each time beside an intact mirror. In the last case Kestrel refused the vote by an error, which stopped all of the node's keys.
Kestrel's mirror also missed signatures that were made out of order, and one that was made again knew nothing of the log's floors.

**Cause.** The mirror held only the highest vote and slot, and only cast doubt on a log. What followed was left to each way of trusting that log again.

**Fix.** The mirror is a whole copy of the log, with its trusted and retired flags (S10). At every start, and before every command, the log takes up all of it. Nothing later has to remember that the log was old.

**Cost.** The mirror's writes are as large as the log's, with as many syncs as before. Its format is new, so a key is untrusted at its first start with this version.

**Test.** `MirrorTest`, and `SignerTest`, where the vote is now refused by the log itself, which consensus knows of.

**A second reader** found a new halt. Data folders on one machine share a mirror. If a key was moved between two, and the first was started again, it retired the mirror, and the second signed nothing after its next start.
Now only an export retires a mirror (`aFolderThatAKeyHasLeftDoesNotRetireItInAnotherWithTheSameMirror`).

## In Ordo

Ordo's mirror held only a position and a slot, and served only to make a log untrusted. A launch overrode that, `history trust` lowered the mirror to the log, and a key that rejoined kept its old floor.
The mirror is now a whole copy of the log (`signing/mirrors.ts`), which the log takes up at every start and before every command. Each write first takes in what the file holds, so not even a second data folder lowers it.
A launch is refused if a log then shows any signature, or ten minutes after slot 0.

It costs one more sync for each key and vote, since the file is replaced and no longer overwritten. A mirror of the older form is unreadable, so its key rejoins once as untrusted.
`ordo/test/folder.test.ts` and `launch.test.ts` show it.

A second reader read Ordo's mirror against S10, for a crash between log and mirror, a lost mirror and an old data folder, and found no way to a second signature. Nothing was run beyond its tests.
