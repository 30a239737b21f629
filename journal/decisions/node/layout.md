# The layout of modules and packages

**Problem.** A newcomer who read the first version found its lines clear and its rooms hard to find. Peers and sync were in
`consensus`, blocks in `codec`, and the pool in three modules. Nine of the node's ten packages formed one cycle, 15 class names
were used twice, and names such as `Scout` and `Shelf` were ours alone.

**What we did.** All classes were moved and renamed in one commit, while no other branch was open. Each module now has one
subject ([the table](../../../docs/architecture.md)), and a name is the spec's or the field's.

**What keeps it so.** `LayoutTest` fails on a cycle of packages or a class name that is used twice. Maven's dependency
analysis fails a module that uses another without declaring it, or declares one that it does not use. It found three undeclared
uses at once. It cannot see that one module's test fixtures need another's, so unused fixtures are let pass, and so are the parts of large libraries.

**Where we left the plan.**

- There is no `testkit` module. Its fixtures, such as `Story`, are built on the engine, and the engine's own tests need them,
  which Maven would call a cycle. Each module publishes its test classes as a jar instead.
- `Voter` is in `engine.validator`, not `engine.grandpa`. It casts votes with this node's keys, and those keys read the votes
  that `grandpa` holds, so the two packages would have formed a cycle.
- The conformance target is in `conformance.ops`, because git ignores folders named `target`.

**One door for blocks.** The importer took any block and any author, and three callers each repeated the checks before it. The plan was
a public type that only a check can make. We went one step further: `importBlock` takes a plain block and does the checks itself,
so a caller has no sequence to get right. `VerifiedBlock` survives inside the package, as the only thing whose state can be stored.
The price is that a peer's block has its seal and body root checked twice, once on arrival and once at the door.

A state that finality had just discarded used to be a kind of `LocalFault`, the exception that means that this machine is broken.
It is now `StateGone`, and at the door it is the result `Orphaned`.

**Test hooks.** A shifted clock, a fixed challenge and an RPC method that moved the clock were settings of the product, each
guarded against misuse. Now that the node is handed its clock, the lab has its own entry point that hands it another, and the settings and their guards are gone.

**Not done.** `kestrel join` still keeps its own peers and requests, so the simulator does not cover it.
