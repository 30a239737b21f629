# Shaping a differential run around the slower node

**The problem.** Ten million transactions have to pass through Ordo's one thread and its database,
which never prunes, while every block is compared. The run must also survive being killed.

**Who builds.** If the nodes took strict turns, each would wait while the other built. So the builder
changes every 12 blocks on average, and the follower's imports queue up to 8 deep. An import cannot
show that a builder wrongly left a candidate out, so one block in five is built by both.

**No ledger model.** The generator knows only nonces, which it counts from the blocks, and reads the few
balances that it needs. Limits are found by trial: a call runs on a throwaway fork, and is sent again with
exactly the fuel that it used. Coverage is counted from receipts, so a case that misses its edge is
counted as what it turned out to be.

**Resuming.** Saving the generator's state was avoided. Each episode draws from dice seeded by its own
number, and nonces are read back from the chain. The conformance protocol promises only what was finalized
before the last `reopen`, so the blocks since then are kept in a file and imported again.

**The first long run was abandoned** after four rounds, for its disk and not for a mismatch. Both runs
are over a million accounts, in blocks of 2,000, on 32 cores shared with other jobs:

| Skew | Steady blocks a round | Transactions a second | Ordo's disk, bytes a transaction |
|---|---|---|---|
| 0.9 | 40 | about 2,000 | about 2,700, so 27 GB in all |
| 1.2 | 100 | about 2,300, with the machine busier | about 1,400 |

A stronger skew touches fewer trie nodes in each block. The hot accounts change with every episode, so
the run still spreads over the state.

**Our own program generator** was written instead of using binaryen's, whose programs would need their
imports and exports rewritten to pass P3 and P4, and would not call the host with meaningful spans. Its
programs can also run a chain, which reaches the rules of X3 and X4 that the real program never breaks.

**A wrong guess.** We expected the first run between the two nodes to find several disagreements. By then
both had been run against the same 1,505 vectors, and it found none ([disagreements.md](disagreements.md)).
That is why the planted bugs matter: they are the evidence that the silence means something.
