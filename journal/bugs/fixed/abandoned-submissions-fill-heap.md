# `abandoned-submissions-fill-heap`: abandoned submissions ended a Kestrel whose keeper was silent

**Found by** a tester of limits, at `4ade88f4`, on real processes.

**How it showed.** With its only peer frozen, a node held each submission for 23 s. A client hung up and sent again, and a heap of 1 GB was full after 16,500 calls.

**Cause.** Waits for a copy were bounded by their number, and outlived their connections.

**Fix, cost and test.** Those of [`abandoned-waits-fill-heap`](abandoned-waits-fill-heap.md). The node goes on seeking a copy.
