# The last check of 0.3.0

[The results](../../docs/results/promises.md) have the verdicts. This is what they leave out.

**What fitted.** All of it needs about 1,600 core-minutes, and there were 1,000. An attack needs three cores for one to two minutes, a flood three or four for ten, and a record of all acts five for half an hour.
So seven floods and the attacks whose speed is not judged ran before the code froze. The rest took turns from one queue, each on cores of its own.

**Breaches that we caused.** At `d0e2cd2ae`, with seed 73401, `key-updates` and `oversized-body` were breached with a p99 of 9.8 s, while two other networks shared their three cores. At `afa24df7c`, on four of their own, they had 6.4 and 8.2 s.
One run of `costly-programs` was ended unfinished after six minutes, when its cores were needed.

**An old default hid a bug.** The cases' chains began on version 1 of the program until the last day. On version 6 one of them at once showed [that a `batchAll` stops Subsquid](../bugs/open/batch-all-stops-indexer.md).
Four others are void: by reading, they schedule the Rust template by a call that takes only modules of version 1. Two cases that held as written were also tried on version 1, and were void there, since their rehearsal saw no payment.

**The act `trees`** could not be staged in four of six tries while it was written, on crowded cores, at seeds 73420 and 73421. A node takes a role only with time to spare. So the act now waits 180 s for a tree, not 90, and is not among the usual ones.
The act `move-key` first "broke" P11, because the checker held a retired log to what its key signed elsewhere. It now holds that log to the time before the removal.

**The exchange's script** reported failures in both runs, by faults of its own. It sent amounts above 2^128, which both clients rightly called malformed, and its query misread the context before its input, and aborted on both. The first run printed only 19 of its 35 faults, all of that first kind. The second had only the query's.
It did show that a node of 0.2.0 stops at a council member's `scheduleUploaded` even if that fails, and not at a stranger's.

**The receipts' script** was ended in its last sweep, since a node waits before it denies a pruned block's hash. A second script swept 2,794 transactions on the same nodes. Neither counted the reorgs that the splits caused.
