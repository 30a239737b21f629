# `piped-export-is-spoiled`: two exports wrote their report into their data

**Found by** a tester, at `5d4a5efb`.

**How it showed.** `history export` and `accepted export` to `/dev/stdout` exited with 0, and neither output could be imported.

**Cause.** Both printed "Wrote…" after the data. Only `db export` knew better.

**Fix.** All three report on the standard error unless they wrote a regular file.

**Cost.** None.

**Test.** `OperatingTest.keysRestEncryptedAndOnlyANewOneHasATrustedLog`.
