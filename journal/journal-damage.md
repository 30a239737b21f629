# `journal-damage`: one flipped bit lost accepted payments whose records were intact

**How it showed.** A bit in the first record's length lost 20 payments of 20. A bit in a saved nonce lost one, with no warning.

**Cause.** Records had no checksum, and only a length led from one to the next.

**Fix.** Each record is a line of Base64 with a CRC-32C. A newline cannot occur inside a record, so the reader finds the next one after any damage, and no client can plant a record inside a transaction.
Damage is logged with the folder and what to do, and the file is copied to `journal.damaged` before it is rewritten. The earlier format is still read.

**Cost.** The file is about half as large again, and is still read whole, so a flood could take it past 2 GiB if `pool.mib` is over about 150. The record that is itself damaged is still lost, as is whatever a cut of the file removes, and a cut between two records goes unnoticed. Only a second copy can cure that (`one-copy`).

**Test.** `TransactionJournalTest.aFlippedBitCostsAtMostItsOwnRecordAndNeverGoesUnnoticed` flips every bit of a file in turn. See also `aDamagedFileIsCopiedBeforeItIsWrittenAnew`.

**A second reader** damaged the record of a letting go, which [brought a cancelled payment back](restart-revives-let-go.md), and is mended.
What is still open has two expected failures, `TransactionJournalTest.aFlippedBitCostsNoTransaction` and `aCutBetweenTwoRecordsIsNoticed`. No fix was tried for them. Writing each record twice, and saving the file's length, would narrow both.

## In Ordo

Ordo kept them in LevelDB, which drops the rest of a 32 KiB block of its log after a bad record. With one bit flipped in each file of the folder, Ordo would not start, and its advice was to delete them all.

They are now in `data/accepted/journal`: one checksummed record a line, in hex, so that the next record is always found and no transaction can pass for one. A deletion is written twice, so that damage revives nothing.
The first page holds the saved length, so that a cut at the end of a line is noticed too. Any damage is logged with the file's name. The old database is taken over at the first start.

That costs twice the bytes, a second sync when deletions wait, and a pause in answers to submissions while the file is written anew. A cut can still take a deletion with it; of two kept rivals the better is then offered first.
`ordo/test/journal.test.ts` flips bits and cuts the file.

A second reader simulated 37 power cuts in and around rewrites of Ordo's journal, while 30 senders replaced their records. Each image had only what had been synced. None lost a confirmed record.

The damaged record itself was still lost. Every record is now also in `journal.copy`, 8 KiB further on, and a client is answered once both files are synced.
A start uses a file that is whole, or else the intact records of both, and writes both anew if they differ. So a flipped bit, a zeroed or unreadable sector, a cut or a deleted file costs nothing, and neither does a crash between the two renames.
A record that is found damaged while the node runs is read from the other file. A folder with only `journal` is read as before.

That doubles the bytes again, to four times a transaction's size, and adds a sync, which runs beside the first. A record that is damaged in both files is still lost, and reported.
The tests are "a flipped bit in either file costs nothing…" and the four after it.
