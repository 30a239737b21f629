# `old-import-forgets-nonce`: Kestrel did not save a sender that it learned after an import

**Found by** a tester of the fix of [`switch-gives-out-nonce`](switch-gives-out-nonce.md), on real nodes. Rank 2; it breaks P33.

**How it showed.** A payment was imported from a line that named no sender. Its sender ran short, the node restarted, and its nonce was given out.

**Cause.** The node learned the sender from the program, but wrote it down only when it next rewrote its journal.

**Fix.** It saves the transaction again as soon as it learns that.

**Cost.** One more write for each such payment. It was not measured.

**Test.** `KeptTest.aSenderThatIsLearnedAfterAnImportIsSaved`.

**A later tester** reran the first case on real nodes of both clients. The next nonce was the same before and after the restart.
