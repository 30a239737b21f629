# `piped-import-fails-with-checkpoint`: a sound backup was called foreign

**Found by** a tester, at `5d4a5efb`.

**How it showed.** On a chain older than its lock, `db import` from a pipe said that it was "not a file of this chain's blocks".

**Cause.** The import must find the checkpoint's block before it finalizes anything, and so opened the pipe a second time.

**Fix.** In just that case it first copies the pipe into the data folder.

**Cost.** Room for that copy, until the import ends.

**Test.** The end of `checks/bugs/cases/import-trusts-old-keys.ts`.
