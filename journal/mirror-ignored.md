## In Ordo

Ordo's mirror held only a position and a slot, and served only to make a log untrusted. A launch overrode that, `history trust` lowered the mirror to the log, and a key that rejoined kept its old floor.
The mirror is now a whole copy of the log (`signing/mirrors.ts`), which the log takes up at every start and before every command. Each write first takes in what the file holds, so not even a second data folder lowers it.
A launch is refused if a log then shows any signature, or ten minutes after slot 0.

It costs one more sync for each key and vote, since the file is replaced and no longer overwritten. A mirror of the older form is unreadable, so its key rejoins once as untrusted.
`ordo/test/folder.test.ts` and `launch.test.ts` show it.
