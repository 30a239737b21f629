# `ask-another-pays-twice`: the guide trusted a lagging node's search

**Found by** a tester of the fix of [`joined-node-finds-nothing`](joined-node-finds-nothing.md). Rank 2.

**How it showed.** One node called a payment `stale`, and could not search so far back. The guide said to ask another. That one was cut off, and had yet to finalize the payment, so the wallet paid again.

**Cause.** Every answer was true. But only the node that gave the 1010 is known to have searched up to the block that used the nonce (R3.1).

**Fix.** The procedure now begins again at the other node, which answers 1016, 4005 or 4006 while it lags. No code changed.

**Cost.** The wallet waits until that node has caught up.

**Test.** "a wallet that follows the guide pays once, though one node has joined and another lags" in `checks/bugs/cases/pays-twice.ts`, on real nodes. Its wallet follows this advice only while the guide has it, and pays twice without it.
