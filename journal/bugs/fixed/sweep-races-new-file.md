# `sweep-races-new-file`: a new row file could be deleted before the database named it

**Found by** the review that listed the bugs of `eb5758e0`.

**How it showed.** Only by reading, and in a test that forces the order: the store then failed to open, with `NoSuchFileException: 8-0.rows`.

**Cause.** A row file can be read from the moment it is written, a little before the batch that names it. With over 16,384 files, the sweeper could pick it as the smallest, move its rows into the database and delete it. The batch then named a file that was gone.

**Fix.** The sweeper stops if the smallest file is not yet named. The next sweep goes on. Its other work needs dead rows, which a file has only after it is named.

**Cost.** None.

**Test.** `DiskRowsTest.aFileThatTheDatabaseDoesNotNameYetIsNotMoved`.

**A second reader** read the fix, found no fault in it, and staged no new attack on it.
