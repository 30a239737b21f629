# `export-deletes-neighbour`: an export to F deleted the operator's F.new

**Found by** a tester of the operator's tools, at `5d4a5efb`.

**How it showed.** `db export --file backup` silently deleted an earlier export named `backup.new`. So did the other exports.

**Cause.** That was the name of the draft, which is deleted in case an interrupted command left one.

**Fix.** The draft is `.backup.unfinished`. A random name would leave a large file behind at each interruption.

**Cost.** None.

**Test.** `DurableFilesTest.aFileOfLikeNameIsLeftAlone`.
