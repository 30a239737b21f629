# Counting votes, and what a vote stands for

A round has 1,200 votes at 600 validators, and they come in small batches. F9 asks for the ghost, the
estimate and completability afresh after each one, and in a stall the tree is thousands of blocks deep.

## Options

- **A running weight on each block**, as most GRANDPA code keeps. It is quick to read, but must be
  repaired whenever a header arrives late, a member equivocates, or F moves. Not built.
- **Count from the held votes each time, by target.** Chosen. Members are bits, and honest members name
  one or two blocks, so a count is a few bitmap operations. Support only falls with height, so the
  ghost and the estimate are found by bisection, with skip pointers for ancestors. A round's result is
  kept until the round or the tree changes. There is nothing to repair.

Taking in a batch of 4 votes and running F9, with 600 members and 20 own keys:

| Unfinalized blocks | Median, three passes in one JVM | p99 |
|---|---|---|
| 1 | 9.4, 7.7, 4.6 µs | 10.6, 0.5, 0.1 ms |
| 2,000, and a fork of 1,000 | 22, 10, 8.8 µs | 14, 3.5, 0.7 ms |

That was throw-away code over the tests' fixture, on 32 cores at a load average of 114. The tails
include a cold JIT, signing for 20 keys and waiting for a core, and say little.

## Votes that stand for F

A node drops the forks that lose, but their votes must go on counting, or a round in which a third
voted for the loser could never complete. So a vote at or below F's number, or for a dead header,
stands for F (F3). That only adds support to a block that is already final. It lets the tree be rooted at
F, with no history, and a node that joined without history counts like any other. The price is keeping
dead headers, unchecked, within a budget.

## Marks

A quorum may be complete before the block is executed, and by then its round's votes may be gone. So a
quorum only **marks** a block, and the justification is assembled at that moment. A marked block that
turns out valid is finalized, and one that turns out rejected is a divergence. A justification from a
peer is just another way to get a mark, so syncing, voting and halting share one path.

## Bounds

F10 lets a node drop waiting headers, but not live ones, and one author can seal any number for its
slot. Beyond four they are left waiting, until a vote names them or another turn's block builds on them.
The first version looked at all such a block's children whenever one arrived, which forged children
would have made quadratic in signature checks. That was found by reading; each child now speaks once, for itself.

Headers that votes need are dropped last, but they too are dropped: one faulty member can name a
made-up chain of any length.
