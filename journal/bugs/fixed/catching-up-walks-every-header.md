# `catching-up-walks-every-header`: an emptied Kestrel spends its time on headers that it cannot use yet

**Found by** a tester of records, at `4ade88f4`. With slots of 80 ms, on saturated cores, an emptied Kestrel had 62 of 8,486 blocks after 80 s.

**Cause.** Headers run up to 4,096 ahead of execution. After each event the search for bodies went through all of them three times, though it can ask for only 80. And each input went through them once more, for surplus blocks. That was three fifths of the consensus thread.

**Fix.** The tree keeps those headers by number, and the surplus ones apart.

| Blocks of about 6,000 imported in the first 28 s, side by side on one crowded core each | `4ade88f4` | This |
|---|---|---|
| Before the fix | 1,077 | 1,140 |
| Passing over those beyond the window | 1,172 | 2,048 |
| And keeping them by number, at a worse moment | 666 | 1,147 |

We saw nothing as slow as the tester did, so that run may have had a second cause. The consensus thread is now under a fifth of such a node.

**Test.** None fails without the fix, since it changes only the cost, and speed is not judged in tests.

**Cost.** None that we know. Bodies of equal urgency are asked for lowest first, and no longer in the order of their headers' arrival.
