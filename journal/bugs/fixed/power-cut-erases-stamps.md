# `power-cut-erases-stamps`: after a power cut, Ordo took its data for old

**Found by** `bin/promises power-cuts --minutes 4.5 --seed 410301`, at `a7f6df4c`.

**How it showed.** After a plain power cut, `accepted export` refused, saying that the data was older than its list of keepers. It had just reported both files of saved transactions as damaged or cut short.
By reading, a start would have waited for those keepers. Nothing was seen to be lost. The run's files were not kept.

**Cause.** The stamp was durable before the list, as R5.4 asks. But a cut during a save can tear the ends of both files, and Ordo erased its stamps at any damage that neither file made up for.
It could not tell that from damage to what was confirmed, since each file's first page named the new length before that was durable.

**Fix.** The first page is written after the sync. If neither file makes up for the other, a start keeps the last stamp that lies before the first gap of a file, if that file has no gap within the length that its first page names.
All that was saved before that stamp is then still there, which is R5.5's rule. The format is unchanged.

| Option | Why not |
|---|---|
| Keep any stamp that lies before the first gap | Writing the files anew can put an older transaction after the stamp. So the first page of a new file names all that was copied |
| Sync the first page too | Every save would take two syncs |

**Tests.** `journal.test.ts`, "a power cut that tears both files". The one before it still shows that damage to what was saved erases the stamps.
That seed then held, in one run with 60 cuts of an Ordo. Whether any of them tore both files was not recorded.

**Cost.** After a power cut the first page can be out of date. If both files then also lose the last saves, at the end of a record, that is not reported as damage. The list of keepers still shows it.
