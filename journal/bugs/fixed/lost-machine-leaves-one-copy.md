# `lost-machine-leaves-one-copy`: a replaced machine's payments kept one copy for good

**Found by** a tester of payments, at `4ade88f4`, in both clients.

**How it showed.** A node accepted a payment behind a gap, and lost its data and its mirror. Twenty blocks later its keeper lost its data. The payment never ran, and its nonce was given out again.

**Cause.** It was in the spec. Only a transaction's own node sought copies, and the new machine had a new name, so it recalled nothing.

**Fix.** N15.5: a keeper adopts what it keeps for names that have been away for 4U plus 2 s, and then seeks a copy like any node. No message changes. [The decision](../../decisions/node/adopting.md) has the options.

**Tests.** `LostDiskNonceTest` and `KeptTest`, in Kestrel.

**Cost.** A Kestrel looks through all that it keeps once in 2U. A node that is away for longer leaves up to two more copies of what still waits. A keeper that has adopted something has listed keepers of its own, and awaits them if it loses its data. A keeper of an earlier release adopts nothing.
