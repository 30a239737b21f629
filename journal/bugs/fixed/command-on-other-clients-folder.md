# `command-on-other-clients-folder`: an export of the other client's folder succeeded

**Found by** a tester of the operator's tools, at `5d4a5efb`.

**How it showed.** It wrote 0 of 1 payments, even while that node ran.

**Cause.** The folder existed, and a missing journal counted as empty.

**Fix and test.** Those of [`export-of-no-folder-succeeds`](export-of-no-folder-succeeds.md). The refusal of an import has no test in Kestrel.
