# `old-journal-wins`: an older journal was preferred to its newer copy

Seen in Ordo. It lost accepted payments, and was left over from [`journal-damage`](journal-damage.md#in-ordo).

**Found by** a tester of Ordo's fixes.

**How it showed.** A lone node was killed, and an `accepted/journal` from before a rewrite was put back beside the newer `journal.copy`. The node lost 16 of 26 accepted payments, and gave no warning.

**Cause.** A start chose one whole file, and neither said which was the newer. So an old file that was whole also beat a newer one with one flipped bit, and two damaged files of different ages were merged by position.

**Fix.** Each record has a stamp: the wall clock, but never less than the last. The first page has the stamp of the last rewrite, and a random id of the journal.
A start takes the intact records of both files in the order of their stamps. It leaves out only those from before a rewrite of which it has a whole file, of the same journal.
A missing file is reported, and so is a `journal` that is older than its copy. A record that is read while the node runs must have the key that was asked for.

**A second form,** found by reading. A start on an old file alone wrote both anew under the same id, so a newer file that was put back afterwards was taken for an older one, and ignored.
A start now draws a new id if a file or its first page is missing, or if neither file makes up for the other.

**Cost.** 16 bytes more for each record in each file. Earlier files are still read, but an earlier version cannot read these.

**Limits.** If the newer file is damaged and the other is from before a rewrite, the old one's records fill in, and one that was let go between the two comes back. Nothing then tells it from one whose record was damaged, and we would rather keep it.
The same goes for an old file that is put back after a start which drew a new id.
If both files are old, nothing shows it, and only the peer's copy helps (`one-copy`). To undo such a restore, put back both of the newer files: one alone counts only until the next rewrite.

**Test.** "a whole file from before a rewrite gives way to a newer copy" in `ordo/test/journal.test.ts`, and the seven after it.

**A later tester** started a real node from the earlier format, and put back either file from each of three ages beside the other, whole or with a flipped bit. In 24 such cases no payment was lost or revived. The earlier version refused the new files, and left them as they were.
Another ran the second form on a real node, with kills: a start on either old file, with the other missing, empty or cut short, and then the newer one put back. In 20 such cases no payment was lost.
