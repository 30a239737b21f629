# `read-error-empties-ordo-journal`: a passing read error made Ordo delete its accepted payments

**Found by** a tester of passing faults, at `4ade88f4`.

**How it showed.** At a start, reads of both files in `data/accepted` failed for some milliseconds. Ordo called them damaged, and replaced them by empty ones. None of 20 accepted payments was finalized, and it gave out their first nonce again.

**Cause.** A page that could not be read counted as a page of zeros, so that one bad sector would not cost the other records. Nothing told that apart from damage that a checksum had proved.

**Fix.** After a failed read, a start goes on only if the other file is whole and makes up for it. Otherwise it is refused, and nothing changes. A file that could not be read, or whose damage nothing makes up for, is kept under a name that ends in `.aside-` and a number.

The same mistake was in Ordo's other small files, and one rule now serves them all: only "no such file" means absent, and any other failure stops the start.

| File | What one failed read, open or listing did |
|---|---|
| A key's mirror, or the last votes beside it or beside the log | The log became untrusted for good (`read-error-distrusts-sound-log`) |
| The folder of lists of keepers, or a list | The node forgot its keepers |
| The identity's copy | A new data folder got a new identity |
| The seed file, the saved rounds, the statement of a launch, the default mirror, an export's names | Each was taken for absent |

An identity's file now also names its public key, so a flipped bit is refused, and a copy of another identity is set aside (`flipped-identity-replaces-its-copy`). A file of an earlier release gains that line at its next start.

**Tests.** Ordo's `passing-faults.test.ts` fails each read, open and listing of a start in turn, alone and with all that follow, and then finds everything still there.

**Cost.** Bad sectors in both files of accepted transactions now need an operator, and the message says what to do. A node that may not enter its mirror's folder no longer starts.
