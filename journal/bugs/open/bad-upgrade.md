# `bad-upgrade`: a valid program that cannot run a block halts the chain

**Found by** the review that listed the bugs of `eb5758e0`.

**How it showed.** The council enacted a program whose `begin` or `end` always aborts. No later block could be built, so none could replace it.

**Cause.** The host checked that new code is valid, and not that it works.

**Fix.** New code is on probation (spec X2.1): the host runs an empty block on it, and throws that away. If it fails, the host calls the old `end` again and tells it so, and the program cancels the upgrade.
Rejecting the block instead would halt the chain, since every author's `end` would enact the same code. Silently keeping the old code would leave a false `CodeUpdated` event.

**Cost.** The enacting block takes one more compilation and one more empty block, with any migration. Traces do not show the probation, so a disagreement in it appears as a difference in `end`.
The history checker's model runs no code. So it expects a program of version 1 or 2 to be enacted, and for any other it takes the word of the header's upgrade mark.

**Tests.** The first in `checks/clients/open-bugs.test.ts`, which failed before; `ProgramItemsTest`; the vectors; and the random programs of `lab diff`, of which some fail their probation.

**A later tester** saw real nodes of both clients cancel a program whose `begin` aborts and one whose `end` does, and enact sound ones in a stall, at a change of set and just before an election. The trial block then had no draw, so code that aborts on any draw was enacted and halted the chain, and code that needs one was cancelled. With the draw of zeros, the first is cancelled and the second enacted.

## What is left

**No rule of the host can close the whole kind.** It would have to tell what a program will do with every later block. One that aborts from its second block on, or at its first election, still ends the chain. `kestrel rehearse` and the notice only let operators find out first.

Falling back to the earlier code, once no empty block can be built, fails on paper. A program that builds empty blocks and refuses every transaction gets past it, and nobody can replace that one.
It also does harm. The earlier code would run on a state that its successor has migrated, and move money by a layout that it does not know. That trades a halt for wrong balances.

The second test in `checks/clients/open-bugs.test.ts` is expected to fail.

Operators can now [substitute another program](../../decisions/users/substitutes.md).
