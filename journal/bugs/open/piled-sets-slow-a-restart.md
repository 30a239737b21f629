# `piled-sets-slow-a-restart`: after a restart of all, each waiting set may cost three U (open)

**Found by** the simulator, when the rule for heartbeats changed and a story took another course.

**How it shows.** A led chain on the fast preset has change blocks waiting, and all restart. Finality of a new block is promised within 10 U, and one more for each. It took up to 2 s longer, and 4 s with nine sets.

**It is no regression.** We first took it for one, since 4 of 700 tellings were late with the new rule for heartbeats and none with the old. That was chance:

| `LateStoriesTest`'s "led sets", tellings 200 to 2,199 | Late | Within 1 s of the limit, or late | Mean, s |
|---|---|---|---|
| `4ade88f4`, with the old rule | 14 | 53 | 8.20 |
| With the new one | 10 | 57 | 8.20 |

So **any change to the engine has about one chance in eight of failing that test's 24 tellings,** and always has had. The tellings are seeded, so running a commit again changes nothing.

**Cause,** in one late telling that was traced. Four more show the same passes in set after set. A resumed key becomes silent again at each change of set until it is cleared (S8.1), which takes a completed round whose estimate is no change block.
A key that resumes after the others have passed their rounds sees only one whose estimate is. If the next set needs that key, it listens, waits for a roll, and passes two rounds, which is about three U.
Meanwhile the others may not be cleared either. Small sets with few members in common meet this most.

**Why it is left.** It costs only time, and the silence is what keeps a restored key from voting twice in the next set. A cure is a new rule of signing, and none was tried.

**Test.** `LateStoriesTest.soItIsIfTheyAreManyAndHaveFewMembersInCommon` is expected to fail. Seven of its 24 tellings were late.

**Not explained.** One telling took 16 s once, in a JVM without `jvm.options`, and 8.5 s in each of six replays. The five above replayed exactly.
