# `journal-damage`: one flipped bit lost accepted payments whose records were intact

**Found by** the review that listed the bugs of `eb5758e0`.

**How it showed.** A bit in the first record's length lost 20 payments of 20. A bit in a saved nonce lost one, with no warning.

**Cause.** Records had no checksum, and only a length led from one to the next.

**Fix.** Each record is a line of Base64 with a CRC-32C. A newline cannot occur inside a record, so the reader finds the next one after any damage, and no client can plant a record inside a transaction.
Damage is logged with the folder and what to do, and the file is copied to `journal.damaged` before it is rewritten. The earlier format is still read.

**A second reader** damaged the record of a letting go, which [brought a cancelled payment back](restart-revives-let-go.md), and is mended. The damaged record itself was still lost, and a cut between two records went unnoticed.

**Second fix.** Every write goes to `journal` and to `journal.copy`, and both are synced before the answer. A start takes the intact records of both, in the order of their places, and writes both anew.
A file that is shorter than the other is reported, so no length need be saved. A folder with no copy is read as before.

**Cost.** About three times the bytes of the first format, two syncs for each batch, and one rewrite at each start. Both files are read whole, so a flood could take one past 2 GiB if `pool.mib` is over about 150.
A power cut between the two syncs is reported as a cut, though nothing is lost. Damage to the same record in both files still loses it, and the same cut of both looks like an older folder. Only another machine can cure those (`one-copy`).

**Test.** In `TransactionJournalTest`: `aFlippedBitCostsNoTransaction`, `aCutBetweenTwoRecordsIsNoticed`, `noCutAtAnEdgeOfARecordChangesWhatIsKeptOrGoesUnnoticed`, `damageToBothFilesCostsNothingUnlessItIsToTheSameRecord`
and `aStartMendsALostFileSoThatTheOtherMayBeLostNext`.

## In Ordo

Ordo kept them in LevelDB, which drops the rest of a 32 KiB block of its log after a bad record. With one bit flipped in each file of the folder, Ordo would not start, and its advice was to delete them all.

They are now in `data/accepted/journal`: one checksummed record a line, in hex, so that the next record is always found and no transaction can pass for one. A deletion is written twice, so that damage revives nothing.
The first page holds the saved length, so that a cut at the end of a line is noticed too. Any damage is logged with the file's name. The old database is taken over at the first start.

That costs twice the bytes, a second sync when deletions wait, and a pause in answers to submissions while the file is written anew. A cut can still take a deletion with it; of two kept rivals the better is then offered first.
`ordo/test/journal.test.ts` flips bits and cuts the file.

A second reader simulated 37 power cuts in and around rewrites of Ordo's journal, while 30 senders replaced their records. Each image had only what had been synced. None lost a confirmed record.

The damaged record itself was still lost. Every record is now also in `journal.copy`, 8 KiB further on, and a client is answered once both files are synced.
A start uses [the intact records of both](old-journal-wins.md), and writes both anew if they differ. So a flipped bit, a zeroed or unreadable sector, a cut or a deleted file costs nothing, and neither does a crash between the two renames.
A record that is found damaged while the node runs is read from the other file. A folder with only `journal` is read as before.

That doubles the bytes again, to four times a transaction's size, and adds a sync, which runs beside the first. A record that is damaged in both files is still lost, and reported.
The tests are "a flipped bit in either file costs nothing…" and the four after it.

**A later tester** killed real Ordo nodes under load 12 times, and each time deleted, cut, zeroed or flipped bits in one of the two files. Every accepted payment that still waited was in two nodes' exports at the end.

**A later tester** flipped bits in, zeroed, cut or deleted one of the two files on three real Kestrels at each of six restarts, while a fourth lost both. None of 9,195 accepted payments was lost, though many had a copy on another node too.
A tester of the fixes noted that a whole but older `journal` was preferred to a newer `journal.copy`. A file that is only the beginning of the other now gives way to it.
The test is "a file that is whole, but lacks the other's last writes, loses nothing".

**A later tester** killed a real lone Ordo and put back an older `journal` or `journal.copy`, and lost nothing. With a `journal` from before a rewrite it lost 16 of 26 payments, and gave no warning ([`old-journal-wins`](old-journal-wins.md), since mended).
