# `old-journal-wins`: an older journal is preferred to its newer copy

Open, in Ordo. It loses accepted payments, and is left over from [`journal-damage`](journal-damage.md#in-ordo).

**Found by** a tester of Ordo's fixes.

**How it showed.** A lone node was killed, and an `accepted/journal` from before a rewrite was put back beside the newer `journal.copy`. The node lost 16 of 26 accepted payments, and gave no warning.

**Cause.** If both files are whole, `Journal.load` takes the copy only if `journal` is its beginning. A rewrite drops and moves records, and neither file says which is the newer.
So the start takes `journal`, as is right after a crash between a rewrite's two renames. It then writes both anew, over the copy that had the payments.

**The fix that is left to try.** Count the rewrites in each file's first page, prefer the whole file with the higher count, and warn if the other is older than a crash can explain. That changes the format. No fix has been tried.
Until then, never put back `journal` alone beside a newer copy.

**Test.** "a whole file from before a rewrite gives way to a newer copy" in `ordo/test/journal.test.ts` is expected to fail.
