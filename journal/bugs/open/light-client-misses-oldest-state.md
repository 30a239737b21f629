# `light-client-misses-oldest-state`: a payment in a node's oldest state could not be proved

**Found by** reading the mend for changed layouts.

**How it showed.** `payment` threw for a transaction in the oldest block whose state a node kept.

**Cause.** Events are read by the program that wrote them, which is in the parent's state. The node had let that go.

**Fix.** A block that has an inherent and no upgrade mark has its parent's program (X2), so the client proves it in the block's own state. That also saves a call.

**What no client can do.** If the oldest block itself upgrades, the node has no proof of the program that wrote it, and the next node is asked. So it is under a program with no inherent.

**Test.** `light/test/ledger.test.ts`, whose second case is expected to fail.
