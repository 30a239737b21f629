# `long-split-never-heals`: after a long split, each Ordo kept its own fork

**Found by** a tester of the network, at `5d4a5efb`.

**How it showed.** Two halves of a network each made 14,600 blocks. After the heal, each imported 64 blocks of the other's fork, and finality never returned.

**Cause.** Two of F10's budgets hid the fork together. Its headers did not fit, so their top was dropped. What was left led to nothing better than the head, and so counted as a fork that had lost.

**Fix.** When an author's best block is dropped for room, the highest ancestor that stays takes its place as a leader. Ordo executes up to there, which frees the budget, and fetches the rest again.
Each author has one such block, so a faulty one can now keep two forks where it could keep one. A larger budget would only have moved the limit.

**Test.** `losers.test.ts`, "a better fork is executed, though its headers do not fit in their budget".

**That was not enough.** Two Ordos with no keys started on prepared forks of 14,600 and 14,700 blocks, and one imported only 24 of the other's a second. There were two more causes:

| Cause | Fix |
|---|---|
| The search for blocks to drop visited every live block after each import | Imports share it: one search for every 256th of the live blocks, which drops up to 64 |
| A fork was fetched from its top, and headers that wait may have only 32 MiB. So one of over about 100,000 blocks could never be reached | Once 1,024 wait, Ordo fetches that peer's chain upward from F, at most 1,024 ahead of execution. Its top so far counts as leading |

The same run now changes forks within 30 s. With forks of 150,000, on crowded cores, it had imported 8,221 blocks at about 70 a second when it was stopped.

**Cost.** Each peer can make a node hold one more fork while it is connected.

**Test.** `sync.test.ts`, "a long fork is fetched from its foot".

**Open: the tester's own case still fails,** in both of two runs, one on crowded cores and one not. In the second, the losing Ordo imported about 8,200 of 14,700 blocks in the 150 s that are allowed.
It slowed from 90 a second to about 25, while the other side made 16, since that case has slots of 60 ms. So it may never get there. A chain of either preset makes at most 2 a second.

The cause is not traced. Two copies of those nodes, whose keys were silent, imported about 125 a second on half a core each, when their forks were half as long. The voting nodes also went through five empty rounds a second.
By reading, each slot, each firing of the rules and each pass of sync visits every live block. The last test of `sync.test.ts` shows the first of those, and is expected to fail. No cure was tried, for want of time.

## In Kestrel

**Cause.** F10 let a node drop a fork's upper headers, and then its valid blocks, since they led to nothing better than the head.

**Fix.** When Kestrel drops valid blocks it spares one more chain: the best losing one that has grown since it last looked. Sparing simply the longest would have let a dead fork keep that place for good.

**Cost.** One more chain may be held, of at most one block a slot. A faulty author that feeds a longer losing fork can take the place for as long as it goes on.

**Test.** `LongStallTest.aForkWhoseTopIsTooFarToBeLiveIsKeptWhileItGrows`. No split of that length was run on real Kestrels.
Two whose budget was patched to a sixteenth, 256 KiB, were split for 3,500 blocks, which stands for 56,000. Each imported the other's fork, and finality was back within a minute of the heal, in one run.
