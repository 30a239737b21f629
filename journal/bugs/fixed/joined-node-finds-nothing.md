# `joined-node-finds-nothing`: the guide took a short search for a whole one

**Found by** a tester of the fix of [`stale-but-not-found`](stale-but-not-found.md). Rank 2.

**How it showed.** A wallet's node lost its disk, and joined again. It called the wallet's payment `stale`, and found nothing from block 11 on. The payment was in an earlier block, and the wallet paid again.

**Cause.** Both answers were true. The guide's procedure was wrong, since it never looked at `searchedFrom`.

**Fix.** The procedure now does. No code changed: a node cannot know what blocks that it never had hold, nor when a payment was first sent.

**Cost.** A wallet must note the finalized number before it sends, and may need another node.

**Test.** "a wallet that follows the guide pays once, though one node has joined and another lags" in `checks/bugs/cases/pays-twice.ts`, on real nodes. Its wallet follows this advice only while the guide has it, and pays twice without it.

**A later tester** followed the mended guide on real nodes, and still paid twice, since the other node that it asked was cut off. With the guide mended again, so that a null counts only from the node that gave the 1010, it paid once.
