# `upgrade-old-rounds-crash`: an upgraded validator could not start

**Found by** a tester of the operator's tools. Rank 3; it breaks P21.

**How it showed.** A Kestrel validator that had last run at `eb5758e0` died at each start with a stack trace that named no file.

**Cause.** The saved rounds had gained the proof of F, and their files name no version.

**Fix.** A record with a good checksum that does not decode is read in the earlier form, with no proof. The next save has one.

**Cost.** None.

**Test.** `RoundsLogTest.roundsThatAnEarlierVersionSavedWithNoProofAreRead`, which failed without the fix.

**A later tester** stopped a real validator of each client at `eb5758e0`, and started them on the fixed code. They finalized again, with all 38 payments that they had accepted before.
