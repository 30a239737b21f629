# Split rounds on short slots

**The problem.** On the fast preset, about one simulated run in six hundred has finality lag by five slots, where the bound is 2U, or four.

**The cause,** from the traces of two runs, is that a round's timers count in T. That is a sixth of a slot on the full preset, and a whole slot here.

- Seed 31011, run -89: the node's best block lost a round, and its next prevote came 1.2 s after its last precommit, for the same block.
- Seed 31023, run -33: the prevotes split in two rounds running, so both precommitted the old block. The third round had cast nothing a second later.

**Not tried.** Shorter timers would split more honest rounds between regions. Voting early after a split round changes F9 in both clients, and needs its own proof.

**How often.** With `--preset fast --only traitors`, 4 of 366 runs lagged so, and later 7 of 500 (seed 640020). One of those lagged by eight slots with no liar: a key that was seated before it was admitted passed in two rounds.

Of 6,000 runs of every kind at `a7f6df4c`, two lagged by five: 43007/-6, with a liar and no change of set, and 43022/-36, with a key that passed after one.

**Test.** Any change to the engine reshuffles those runs, so `SplitRoundsTest.orTwoRunning` splits two rounds by hand, and is expected to fail. With one, finality keeps up.
