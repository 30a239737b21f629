# `mixed-journals-give-out-nonce`: one file from a restored backup displaced a payment from the other

**Found by** a tester of [the fix to stamps](power-cut-erases-stamps.md), at `e0108730`. The bug is older than that fix, which had added a variant with a torn file.

**How it showed.** Ordo opened a damaged backup, and so wrote its two files of saved transactions anew. The good folder was put back, took one more payment, and then had one file replaced by the backup's.
An export had two of three payments. With the keeper down, the node gave out a nonce that it had accepted.

**Cause.** A file that was written anew stood for all older records of its journal, and that was asked of each record. So the good file lost its older records, and kept its later stamp, which vouched for them.

**Fix.** It is asked of the whole file. One that has any later record is not the one that the other was written from, so all its records count. One that has none goes with its stamps, and the list of keepers shows that.

**Test.** `journal.test.ts`, "a backup's file that was written anew". An older test of such a mix expected a record to stay deleted that only the abandoned folder had let go. It now expects that back, since the files cannot tell it from this case.

**Cost.** Such a mix can bring back transactions that only one of the two folders had let go.
