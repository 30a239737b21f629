# `password-from-pipe-is-unreadable`: a password cannot come from a pipe (open)

**Found by** a tester of the operator's tools, at 4ade88f4.

**How it showed.** `--password-file <(COMMAND)` fails.

**Cause.** The check of the folder asks for a pipe's real path.

**A cure to try.** Judge only a regular file's folder.
