# A term falls if the chain lacks it

## The problem

A term hides every lesser claim, so that a node which is behind does not take its key's earlier runs for a standby. Once its block is given up, it [hides a real standby too](../../bugs/fixed/skip-leaves-term-above-chain.md).

## The options

Only the last was built.

| Option | Against it |
|---|---|
| `history skip` lowers the term | A third of the operators need not skip, and a standby may hold a copy of the log. It leaves `history trust` alone |
| A claim is foreign if its block is below the term's base | That is just what a node reads after it has lost its chain. Every such log would lose its trust |
| The key is silent until the chain passes its term | After a rolling restart that is every key, so the skip would end no stall |
| The term falls in memory only | A log keeps no claim below its term, so the next process would take this one's for a standby's |
| **The term falls in the log, once the node has heard from the present** | Chosen |

A node that is caught up, or whose key has resumed past the log's floor, has every final block in its head's chain or its estimate's. So if those lack the term, it was given up.
A fall only makes more claims foreign, so a wrong one costs trust, and never a signature. The simulator demands that none happens in a run that gives nothing up.

It falls to the blocks that the process found on its disks, and not to F. An operator's trust covers those, and would otherwise be undone whenever a longer fork had lost.

## The mirror

A mirror kept the greatest term, so every start after a fall would have been untrusted. Kestrel's mirror is many files that are joined in any order, so it cannot simply be lowered.
It now takes the term of the log that has got furthest in the rounds, and goes by the terms only where those are level. No format changes. An earlier release that opens such a mirror may take the greater term, and distrust the log.

## What a tester broke

The first version had only S13.4 and the mirror's new order. A tester got a key slashed with it, on real processes, in 2 runs of 2. The old machine was down through the skip, passed its standby's claim without catching up, and was restarted. The claim was then on its disk, and the term fell only to above it.
So a start now distrusts a log if a later round than its floor has finalized a chain that lacks its term (S13.3). That needs no search for the claim, which may be anywhere.

The tester also read that a replaced folder no longer found a greater term in a mirror whose own had fallen. A mirror that is further now costs a log its trust if their terms differ either way.

## A wrong first story

The story first passed without the fix. The saved rounds still held the lost blocks, and gave them back. It now deletes those, and demands that the standby's claim is below the old term.
