# How far a vote reaches

5 January 2027.

## The problem

Someone who had written none of the fixes halted real networks for good in two ways, each with one member of ten and no second signature.

1. **A vote that only one node could count.** After a short cut had split the prevotes, the member prevoted the tip of 6,000 made-up headers, and showed them to one node.
   That node counted the vote and moved on. The others' limits on headers dropped the chain, so their round never ended. Restarting everyone did not help.
2. **A justification that nobody could serve.** The member precommitted the tip of 505 large headers above a change block. Its vote stood for the change block, so 36 MB of ancestry went into the justification that ended the set.

The same chains were saved before each vote, and kept until finality passed their numbers. After 200 slots Kestrel had 1.3 GB of them, and could not start.

All three have one cause. GRANDPA needs every node to count whatever any node has counted, and the spec let a vote need a chain of any length while letting each node set its own limit on such chains.

## Options

| Option | Why not, or why |
|---|---|
| A tighter local budget | My first plan, and wrong: any budget that differs between nodes, or fills in a different order, is the first halt again |
| Finalize only by precommits for exactly one block | It removes ancestry altogether. But under overload precommits come by timeout, from differing views, and might never coincide. Argued on paper, not run. It also leaves prevotes as they were |
| Count no vote for an early block | Bounds a chain by the slots since F, but wrong clocks on a quorum then stall finality until true time catches up |
| **A reach of 64 blocks above F** | No clock, the same on every node, and what counts once goes on counting as F rises. Chosen |
| **And of 128 KiB** | Added within the hour. With blocks alone a vote could need 64 headers of 72 kB: 28 MB held for each faulty member, and 9 MB synced a round |

A vote beyond a change block used to stand for the change block. It now stands for nothing, like one beyond reach. That matters for safety too: a node whose F is behind must not take
a vote beyond its reach for a vote at the limit, or it would find the limit's children impossible when they are not.

Marks need precommits on one chain. Honest precommits always are, and otherwise f forks of 128 KiB would again pass the largest message.

## What it costs

A stall of n blocks takes n / 64 rounds to finalize, where it took one. Each faulty member can still make a node hold up to about 2.4 MB, by arithmetic.
Two budgets went: that of saved headers, and the leave in F10 to drop what a vote needs.

## The same made-up set, a third time

A second attacker used it against bodies. In a cut of 70 slots, one block that announced a set of its own, and 32 bodiless headers under it for each slot, filled Kestrel's 2,048 lookups, which were taken in order of arrival.
After the heal the other side's bodies were never asked for. A body is now wanted only once the block that named its author's set is valid, which costs a round trip an epoch while catching up.
Beyond 160 missing bodies, the new and the backed go first, and the rest take turns.

## Saved for too long

I had reckoned what a vote can make a node hold, and forgot for how long it stays on disk. With 31 of 100 members naming three large orphans near the end of their reach in every round, the saved rounds grew to 1.35 GB in 64 blocks, and Kestrel again could not start.
Now only what a vote stands on is saved, since nobody has acted on the rest, and a dead header goes with the first save that does not need it. That also removed the list of parents that a save still owed.

A lookup is not a turn, either. 66 members' votes for hashes that do not exist used up every request, since lookups were walked in a fixed order and the early ones retried each slot. They now go by how long each has been idle.

The cure for the saved rounds took two tries. The first left each saved header in the chain database too, and read back every header of any file that one thin header kept alive.

## Bodies and live headers need a bound too

*2027-01-05.* The reach bounds the headers that a vote needs. A third attempt to break the rules went round it in two ways.

| Attack | Before | Cure | After |
|---|---|---|---|
| 199 of 601 members each vote for another costly, invalid block of one author. Being needed, each became live, and was fetched and executed ahead of the honest block | Finality lagged by 7 slots in Kestrel, and by 13 in Ordo with 30 of 100 | A vote counts without its target's body. An author's third body for a slot is fetched only if more than f back it, or it is built on (F10) | A lag of 1 in Kestrel, with 10,000 rivals in 14 slots |
| In a stall, one member announces a set of its own keys, and piles 72 kB headers of past slots under it. Each brought in 16 ancestors | Up to 39 MB for each slot of the stall. Kestrel ran out of heap, and then hung | A crowded tree takes one block for each proven author and slot, with no more ancestors than a vote could reach. The JVM now exits when it is out of heap | 1.5 GB sent, and the process stayed under 1 GB |

Both figures after the cure are from its first form, which the paragraphs below replace.

The first form of the first cure drew the line at two blocks, and gave the others no turn. The simulator found a halt within 2,000 runs: an honest chain ran through a surplus change block, whose children
have no proven author, and which no vote could reach. So now one surplus block is tried every T, and Kestrel draws the line at four, since two also split more rounds.

Nor did it limit bodies: three faulty members of ten made Kestrel store 110 MB of junk for each slot of a stall. Now a surplus body is fetched only once its parent is valid, and none above a rejected block.

A fourth attempt made the surplus blocks valid. After a cut of 12 slots, three faulty members of ten gave Kestrel more work than it could do, and finality had not returned after 265 s, since blocks were executed in order of arrival.
Limiting what comes in had been the wrong half of the problem. Now an author's first block for a slot, and a backed one, go at once, and the rest one at a time, those most built on first.
We did not skip blocks that cannot move the head, since a node in a pair must judge whatever its partner wishes.

The same person broke that within a quarter of an hour, twice. For a node that is behind, every slot is a past one, so first blocks alone held it to 12 blocks in 90 s. And valid surplus chains made it store 300 MB for each slot of a stall.
Both cures took something away: a first block of a past slot is no longer urgent, and being built on no longer gets a surplus body fetched, but only moves it up the turns.

We thought of evicting live headers instead. That gives no hard bound either, since faulty authors can make their blocks valid. So the tree still grows in a stall: by arithmetic, by about 400 kB a slot at worst with a third of the members faulty.
