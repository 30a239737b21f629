# `old-upgrade-block-diverges`: a new rule made a finalized block invalid

**How it showed.** A node of either client that replayed a chain of `eb5758e0` reported a divergence at the block that upgraded the program. That block has no upgrade mark, since there was none yet,
and X3 had come to demand one of every block that changes the code.

**What had to hold.** A block that was valid stays valid, with the same root. Two generations of blocks exist. `eb5758e0` never marked. `25bae47e` always did, even on a chain that still ran the older program.

| Option | Against it |
|---|---|
| The mark is optional everywhere | Any author could leave it out, and client libraries would keep old metadata. Nodes of `25bae47e` would reject that block, so one faulty author could split a network that is being upgraded |
| A height or a flag in the genesis from which it is required | The genesis of a running chain cannot change, and a setting would let two operators disagree on validity |
| Mark just if the program returns an inherent | Makes invalid the marked blocks that `25bae47e` built on the older program |
| **Required if the program returns an inherent, and optional otherwise** (chosen) | See below |

The inherent and the mark came in one change, so a program that returns an inherent is one that asks for the newer rules. Authors still always mark.

**The probation** of new code (X2.1) is also newer than `eb5758e0`. We expected it to need an exception too, and it does not: the program of that commit ignores the byte that says that a probation failed,
so its second `end` writes what the first did.

**What is left.** On a chain whose program returns no inherent, a faulty author may leave the mark out, and nodes of `25bae47e` then reject a block that later nodes accept. No rule avoids that, since it is the very block that `eb5758e0` made.
A program of that time that was not ours, and that returned `"TSRT"` from `begin` or read past the end of `end`'s input, could also have made blocks that are invalid today. We know of none.

**Tests.** `ProgramItemsTest.aProgramWithNoInherentMayUpgradeWithoutTheMark`, the vectors, and `StoredFormatsTest`, in which new nodes replay a real chain of `eb5758e0`. With the old rule put back in Kestrel, the first failed, and in the last the new node said `diverged`.
