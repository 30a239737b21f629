# `lone-skip`: after a skip that others did not join, a key voted twice

**Found by** the review that listed the bugs of `eb5758e0`.

**How it showed.** One operator ran `history skip`. The key voted at once in a round that nobody had reached, lost its log, and voted there again when the network arrived. On a signer's file the command said that there was no database.

**Cause.** Rejoining (S5) rests on no key having voted past a round that had not ended. A skip broke that.

**Fix.** A key votes in a round only if it is the first, or the last one is completable, or t members' heartbeats give that very position (S12). That needs no note of the skip, so no lost file can undo it.
A signer has no rounds, so the command now says to run it on each of the signer's nodes, as does the guide.

**Cost.** None, when all skip: they beat anyway. A key that skips alone signs no vote until the others reach its round, or the set changes.

**Test.** `ComingBackTest.inASkippedRoundAKeyVotesOnlyOnceAQuorumHasSkippedToo`. `TroubleTest` skips with both clients.

A second reader looked for a way to open a round with fewer than t members, and for a round that stays shut after a restart, and found neither. That was by reading alone.

## In Ordo

Ordo's keys now vote only in a round that is open (S12). No script can skip, so there is no vector: `ordo/test/skip.test.ts` gives the state machine such saved rounds.

A second reader read Ordo's open rounds against S12, and found no difference. Nothing was run beyond its test.

## `lone-skip-silences-key` (open)

A key that skipped alone could go back to the others' round only by taking its heartbeats back. But those may have opened the skipped round for members that it cannot hear (S12), so they count as its word that it has left every earlier one.
A block that is finalized after the skip suggests that no quorum skipped, but a faulty member can make one from votes that were cast before. So the key waits for that round, or for the next set.
`ComingBackTest.aKeyThatSkippedAloneVotesWithThoseThatWentOn` is expected to fail.
