# `bare-headers-freeze-sync`: 800 kB of headers froze the sync of a node that was far behind

**Found by** the review that listed the bugs of `eb5758e0`.

**How it showed.** One member sent 4,200 headers with no bodies, and left. The node fetched no header again, though its peer had them all.

**Cause.** Headers are fetched upward from the highest live one, but only within 4,096 of the head. The bare ones put the one past the other for good.

**Fix.** While F stands still, every 5 slots, `HeaderSync` has each peer that is held back so go on from the head instead. The test is F, and not whether the node is busy, since a member can keep it busy but cannot move F.

**Cost.** The attack still costs up to 5 slots. A node that is over 4,096 blocks behind, and finalizes less often than that, fetches some headers again.

**Test.** `CatchingUpTest.aMembersBareHeadersPastTheHorizonDoNotFreezeTheSync`.

**A second reader** read the fix, and found no way to freeze the sync again. Nothing more was run.
