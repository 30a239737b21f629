# What floods can still take from a pool (open)

These were listed from the model of floods, and from reading. Each has a test that is expected to fail. No other order was tried on real nodes.

## `many-addresses-fill-room`

About 130 addresses with funded accounts can fill the ordinary room with transactions that never pay. A wallet is then held to a short run, to its credit, or at worst to one at a time (R5.1).
What was accepted may not be evicted, the room is finite, and a gap that will be filled looks just like one that never will. So enough addresses fill any room that takes gaps, and smaller shares only raise their number. The test is in `AcceptedRoomTest`.

## `few-senders-take-half`

Among equal ranks every second place goes to the oldest, so a sender with a long queue takes half of a block, and pays for it.
Giving every place to the sender that holds fewest would starve an honest long run for as long as wallets fill the blocks, and a flood would only spread over more accounts. The test is in `FairnessTest`.

## `outranked-get-few-places`

A flood of transfers leaves heavier calls only the last 31 places. A flood of puts that tips outranks ordinary payments in the same way, and leaves a third of them unfinished.
Both pay for their rank, and a tip passes them. The last places are few so that the others alone can make a block busy: with more, old calls in them would hold the price down, and the flood would stay cheap. The tests are in `FairnessTest`, and for the puts in `runtime/test/floods.test.ts`, as `tipping-puts-shut-out-payments`.
