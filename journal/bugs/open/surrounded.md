# Strangers took all of a full node's places, and its payments never left

**Found by** the review that listed the bugs of `eb5758e0`.

**How it showed.** Twelve addresses filled a boot node's places. A new full node that could not be called dialled only them. They served it the chain and dropped its transactions, so an accepted payment had not reached the validator after 60 slots.

**The cause.** A node whose places were full, and whose chain advanced, had no reason to dial anyone else.

**The fix** is spec N5's rule for [a node that is ignored](../../decisions/testing/liars-in-the-simulator.md#a-node-that-is-ignored). When a ready transaction has waited 5 slots in which blocks had room, the node dials one address a slot, and hands it over even if it is turned away.
On real processes, with the same twelve addresses, the payment now arrives after 6 slots.

**The cost.** One dial a slot while something is stuck. The node still calls itself healthy meanwhile, and cannot tell that it is ignored while blocks are full.

**The test.** `IgnoredTest`.

## Still open: the wait

Strangers that serve the chain look like any other peers until the chain shows a payment left out, and that takes some blocks. Acting sooner would have every node with a slow payment dial the members.
So such a payment is late by 5U, and is not lost. The expected failure is `IgnoredTest.aPaymentIsNotLateThoughStrangersHoldEveryPlace`.
