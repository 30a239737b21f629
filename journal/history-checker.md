# The history checker

**The model computes state roots.** The first plan was to compare balances and outcomes, which shows
only the keys that someone thought to read. But all that the program writes follows from the
transactions, except the fuel figures, and those are in `System.Events` and `System.LastBlock`. Given them,
a model with its own trie predicts the root, and so every byte. The trie is immutable, so a fork or an
undone call is an older reference, with no undo code to get wrong. The price is that the checker holds
the whole state in memory, so it is for fault runs and not for 40 GB. A real run of three Kestrel nodes
and one Ordo, with 55,438 transactions in 47 blocks, took 17 s and 366 MB on a busy machine; every root
matched.

**A check must say what it had to go on.** "No double vote" holds in a record with no votes. So each
check counts its evidence, and a scenario can require a count.

**The checker decides when a quorum existed.** The runner could have marked the stretches in which
finality is owed, but then a mistake in a scenario would excuse a stall. The checker gets only starts,
exits, partitions and faults. A pause is a violation if the *same* quorum was able for a whole
deadline; "some quorum at every moment" would blame nodes that are being restarted in turn.

**Which side of a disagreement is right?** A bug that costs one more unit of fuel gives a block that is
consistent with itself, and the model accepts it. The checker then needs a clean conformance target's
verdict. Without one it believes an honest node, but only about a block whose author was known to
have a planted bug; otherwise a false halt could certify itself.

**Votes are verified when they would convict.** A flood of forged votes must neither frame a validator
nor cost a signature check each.
