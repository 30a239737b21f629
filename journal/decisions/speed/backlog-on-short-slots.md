# A backlog that never drained

**The problem.** Nine cold Kestrels on the fast preset were offered 5,000 transactions a second. They fell behind, and then carried only 1,500, though warm and level they carried 3,000 with half of their cores idle. The backlog itself took the time:

| ms a second | Validator, of 910 | Wallet node, of 1,480 |
|---|---|---|
| Sorting the pool for offers | 162 | 170 |
| Taking stock of it, for the least priority wanted | 71 | 79 |
| Validating and recording pooled transactions again | 138 | 251 |

Each is a pass over up to 65,536 transactions, meant for a slot of 6 s, and they ran two to six times a second. The first two hold up the consensus thread, which the node takes for overload, so it shrank its blocks as well.

## The changes

1. Those two passes rest in proportion to the pool. The third rests five times as long as it has just worked, where slots are short.
2. A node stops shedding once finality takes under 2T. It needed under U/2, which is 500 ms here, and which a chain of full blocks never meets. So some nodes made blocks of 250 for as long as others made 4,000.

Three validators and three wallet nodes shared eight cores, at 1,500 a second, with 10,000 more from 40 s to 50 s. One run each:

| Waiting at | 57 s | 67 s | 77 s | 87 s |
|---|---|---|---|---|
| Before | 124,767 | 130,460 | 131,735 | |
| With 1 | 109,341 | 89,509 | 70,646 | 59,791 |
| With 1 and 2 | 103,722 | 97,970 | 72,014 | 32,553 |

The first took a validator's consensus thread from 349 to 153 ms a second, and its checks of the pool from 200 to 59. One run cannot tell the second's gain from noise.

**The cost.** With a full pool, what a peer could not be offered waits up to 1 s, not 167 ms, and a dropped transaction up to 2 s for its return. One that outbids the backlog still goes at once.

**Not tried.** A pool that gossip keeps sorted would need no passes, but would cost every transaction, also when there is no backlog.
