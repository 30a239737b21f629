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

**The tester's own case still failed,** in both of two runs. In the second, the losing Ordo imported about 8,200 of 14,700 blocks in the 150 s that are allowed.
It slowed from 90 a second to about 25, while the other side made 16, since that case has slots of 60 ms. Copies of those nodes whose keys were silent had hidden this, since they neither sealed nor voted.

An empty block took under a millisecond to execute. The thread went to walks over every live block, which were found by reading. We took no profile, and mended them together, so we do not know each one's part.

| When | The walk | Now |
|---|---|---|
| Each slot | Fork choice went up from F | It starts from the valid blocks that have no valid child |
| Each new header | The tips to save, and the headers that count toward their budget, were picked out of all | The tree keeps its tips and its rejected blocks in sets |
| Each firing of the rules before a prevote | The candidate's test of ancestry went down the head's chain | Each block also points to one far ancestor, as in a skew-binary list, so any ancestor is a logarithm of steps away |
| Each request by number, and each test for a ban | The same walk | The same pointers |
| Each firing while the node sits out a step of its clock | The slots of all live blocks were read | Those of the tips are, since slots rise along a chain |

Keeping the old head until something better came would have saved more of fork choice, but a head must also go back when the clock does, or a block is banned.

**Result.** The case holds. The losing Ordo imported 15,000 blocks at a steady 480 a second, and finality went on 33 s after the heal. Both nodes shared three cores with Ordo's test suite.
In a second run, beside a compiler, that took 60 s, and all the blocks of the split were final about 15 s later.

**Cost.** A pointer for each live block. Each move of F still visits every live block, once for up to 64 that it finalizes.

**Tests.** `tree.test.ts`. One counts the blocks that each of those events visits, which were 2,000 or 4,000 before. The other holds the short cuts against whole walks, through 6,000 random changes.

## In Kestrel

**Cause.** F10 let a node drop a fork's upper headers, and then its valid blocks, since they led to nothing better than the head.

**Fix.** When Kestrel drops valid blocks it spares one more chain: the best losing one that has grown since it last looked. Sparing simply the longest would have let a dead fork keep that place for good.

**Cost.** One more chain may be held, of at most one block a slot. A faulty author that feeds a longer losing fork can take the place for as long as it goes on.

**Test.** `LongStallTest.aForkWhoseTopIsTooFarToBeLiveIsKeptWhileItGrows`. No split of that length was run on real Kestrels.
Two whose budget was patched to a sixteenth, 256 KiB, were split for 3,500 blocks, which stands for 56,000. Each imported the other's fork, and finality was back within a minute of the heal, in one run.
