# `piled-sets-slow-a-restart`: after a restart of all, each waiting set may cost three U (open)

**Found by** the simulator, when the rule for heartbeats changed and a story took another course.

**How it shows.** A led chain on the fast preset has four change blocks waiting, and all restart. Finality of a new block is promised within 10 U, and one more for each. It took up to 2 s longer.

| `LateStoriesTest`'s "led sets", 700 tellings | Late | Within 1 s of the limit, or late | Median, below the limit |
|---|---|---|---|
| The old rule for heartbeats | 0 | 31 | 4 s |
| The new one | 4 | 35 | 4 s |
| The new one, if a node does not forget at a change of set who has which | 7 | 35 | 4 s |

The last was tried first, failed one of the test's 24 tellings, and was dropped. We did not find why the new rule has the longer tail.

**Cause,** in the one telling that was traced. No heartbeat was missed. A resumed key becomes silent again at each change of set until it is cleared (S8.1). It then listens, waits for a roll, and passes two rounds, which is about three U for each set.

**Why it is left.** It costs only time, and the silence is what keeps a restored key from voting twice in the next set.
