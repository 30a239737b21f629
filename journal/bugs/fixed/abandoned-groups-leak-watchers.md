# `abandoned-groups-leak-watchers`: a hang-up within a batch left watches behind

**Found by** a tester of the fix for [`abandoned-waits-fill-heap`](abandoned-waits-fill-heap.md), at `93ae4708`, on real processes.

**How it showed.** Each hang-up in the middle of a batch of submissions left about 16 watchers for good, or about 1 GB an hour.

**Cause.** A group of calls is put to the pool together. Each call ended its own watch, but only if it had its turn.

**Fix.** A hang-up before the group's last call ends all of its watches.

**Cost.** One more small object for each submission. It was not measured.

**Test.** `ReceiptsTest.aClientThatHangsUpWithinABatchLeavesNoWatchBehind`.
