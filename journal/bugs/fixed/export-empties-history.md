# `export-empties-history`: repeating an export could destroy its file

**Found by** a tester of the operator's tools, by reading. Rank 3.

**How it showed.** `history export`, repeated once the keys had been deleted, wrote an empty history over the one that was still to be imported.

**Cause.** It exports the logs of the keys that it has, even if those are none.

**Fix.** It then refuses.

**Cost.** An export with no keys now fails.

**Test.** The end of `OperatingTest.keysRestEncryptedAndOnlyANewOneHasATrustedLog`.

**A later tester** repeated a real export with the keys, with an empty seed file and with none. The last two were refused, and the file stayed the same.
