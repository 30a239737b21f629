# `long-split-never-heals`: after a long split, each Ordo kept its own fork

**Found by** a tester of the network, at `5d4a5efb`.

**How it showed.** Two halves of a network each made 14,600 blocks. After the heal, each imported 64 blocks of the other's fork, and finality never returned.

**Cause.** Two of F10's budgets hid the fork together. Its headers did not fit, so their top was dropped. What was left led to nothing better than the head, and so counted as a fork that had lost.

**Fix.** When an author's best block is dropped for room, the highest ancestor that stays takes its place as a leader. Ordo executes up to there, which frees the budget, and fetches the rest again.
Each author has one such block, so a faulty one can now keep two forks where it could keep one. A larger budget would only have moved the limit.

**Test.** `losers.test.ts`, "a better fork is executed, though its headers do not fit in their budget".

**The tester's case still fails.** It allows 150 s after the heal, and finality had not returned by then, on three cores that other tests shared.
In a second run, two Ordos with no keys started on prepared forks of 14,600 and 14,700 blocks. One imported 1,298 blocks of the other's fork in its first minute, at a steady 24 a second. At that rate it needs ten minutes, and no run has gone that far.
A block took only milliseconds to execute. By reading, the rest goes to passes over all 25,000 live blocks, several for each import. That was not profiled.

**Still a limit.** A fork is fetched from its top, and all headers that wait for a parent may have 32 MiB. That is over 100,000 ordinary headers, or about seven hours of the fast preset. By reading, a longer split does not heal by itself.

## In Kestrel

**Cause.** F10 let a node drop a fork's upper headers, and then its valid blocks, since they led to nothing better than the head.

**Fix.** When Kestrel drops valid blocks it spares one more chain: the best losing one that has grown since it last looked. Sparing simply the longest would have let a dead fork keep that place for good.

**Cost.** One more chain may be held, of at most one block a slot. A faulty author that feeds a longer losing fork can take the place for as long as it goes on.

**Test.** `LongStallTest.aForkWhoseTopIsTooFarToBeLiveIsKeptWhileItGrows`. No split of that length was run on real Kestrels.
Two whose budget was patched to a sixteenth, 256 KiB, were split for 3,500 blocks, which stands for 56,000. Each imported the other's fork, and finality was back within a minute of the heal, in one run.
