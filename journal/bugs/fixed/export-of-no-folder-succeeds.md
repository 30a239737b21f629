# `export-of-no-folder-succeeds`: an export of nothing succeeded

**Found by** a tester of storage, at `5d4a5efb`. A tester of tools then found `command-on-other-clients-folder` and `switch-skips-recall`.

**How it showed.** `accepted export` exited with 0, and emptied an earlier export, on a missing folder or on the other client's. On a folder from a backup it left out what only the keepers had.

**Cause.** The lack of a journal was taken for an empty one, and the list of keepers was not looked at.

**Fix.** The export needs its own client's journal or database, and a stamp that the list does not contradict. Otherwise it fails before it touches the file. An import refuses the other client's folder.

**Cost.** A node that was restored must run once before its transactions can move.

**Test.** `AcceptedCommandTest`.
