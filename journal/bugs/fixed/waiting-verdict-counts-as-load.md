# `waiting-verdict-counts-as-load`: one bad block made an idle Kestrel want no transactions

**Found by** reading, when [rejections got their own thread](../../decisions/execution/confirming-a-rejection.md). The second form was found while mending the first.

**How it showed.** In the engine's test, a node with nothing to do soon wanted only reports. It also validates no peer's transaction while it counts itself as importing. No real node was staged.

**Cause.** An import counted as running until its block had a verdict. Two kinds of block have none after their run: one that waits for its second run, and one that upgrades without the mark and waits for backers (X2).
The second waits until finality passes it, which in a stall is never.

**Fix.** The import ends with the first run.

**Cost.** Second runs no longer make a node shed load. They have one background thread.

**Tests.** `LoadTest.aBlockThatWaitsForItsSecondRunIsNoLoad` and `norIsOneThatWaitsForBackers`.
