# `rollback-denies-final-payment`: after a return to 0.2.0, an upgraded node denied final payments

**Found by** a tester of the operator's tools, at `4ade88f4`.

**How it showed.** 0.2.0 opened a converted folder without a word. Upgraded again, the node said that it had searched a range, and had not found a payment in it.

**Cause.** Formats 6 and 7 left the folder's marker as it was. 0.2.0 then filed entries under spans that format 7's list lacked. It also deleted spans that held blocks which it kept.

**Fix.** A node raises the marker as it opens the folder, so 0.2.0 and 0.3.0 refuse it. Commands that only look leave it. Each index checks a list of format 7 once: for entries in a span that is not listed, and for its oldest entry, which any deletion takes first. If either shows, every kept block is indexed again, and searches say how far that has come. The old entries stay, since a block from before an upgrade of the program can no longer be named.
Indexing every folder of format 7 again would have been simpler, but a node with months of blocks would answer 4005 for hours.

**Tests.** `OldBlocksTest`, `StoreTest`, and a sample of format 7 in `StoredFormatsTest`.

**Cost.** Stored format 8. The events of states that 0.2.0 pruned meanwhile are gone, and those blocks give 4002.
