# `refilled-archive-restores-nobody`: an archive that had fetched its old blocks could prove none

**Found by** a tester of storage, at `5d4a5efb`.

**How it showed.** An archive joined after a change of set, and fetched every older block. Empty nodes of both clients imported its chain and finalized nothing. Its export succeeded, and could not be imported.

**Cause.** The backfill goes down from F by hashes, and dropped the justifications, which cannot be checked in that direction. Nobody finalizes past a change block without its own.

**Fix.** A second pass goes up from genesis (`JustificationFill`). It fetches and checks each change block's justification, and one in each span of 128, and writes the records by which change blocks are found. It notes how far it has come, so it also mends an archive that an earlier version filled.
While no peer has one the log says so, and `db export` writes its file and then fails, naming the block.

We did not keep the justifications unchecked on the way down: until the second pass the archive would serve a liar's forgeries, and be dropped for them.

**Cost.** One request for each span and each change block, once. One new record, which earlier versions ignore. If every peer has deleted a change block's justification, nothing can bring it back.

**Test.** `BackfillTest.itEndsOnlyWithEachChangeBlocksJustificationAndOneInEachSpan`.
