# `bad-upgrade`: a valid program that cannot run a block halts the chain (open)

**Found by** the review that listed the bugs of `eb5758e0`.

**How it shows.** The spec admits it, and the first review counted it as a bug. The council enacts a program whose `begin` or `end` always aborts. No later block can be built, so none can replace it.

**Cause.** The host checks that new code is valid, and cannot check that it works. `kestrel rehearse` and the notice only let operators find out first.

**No rule of the host can close the whole kind.** It would have to tell what a program will do with every later block. Each cure that we weighed, on paper, leaves a program that ends the chain as surely:

| Cure | What gets past it |
|---|---|
| The host runs an empty block on new code before it is enacted | A program that aborts from the next block on, or at its first election |
| The host falls back to the earlier code when no empty block can be built | A program that builds empty blocks and refuses every transaction, so that nobody can pay or replace it |

Falling back also does harm. The earlier code would run on a state that its successor has migrated, and move money by a layout that it does not know. That trades a halt for wrong balances.
The outgoing program can do nothing either, since it cannot call other code, and never runs again.

**Left to try.** The first cure would catch the plain mistake in the test below, as `kestrel rehearse` does during the notice. It is a new rule of execution in both clients, and has not been built.

**Test.** `checks/clients/open-bugs.test.ts` has one that is expected to fail.
