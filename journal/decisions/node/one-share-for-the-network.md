# One share for the network

**The problem.** Once payments are near to expiring, [the door](one-measure-at-the-door.md) must close, but not wholly, or a flood through a node that refuses nothing shuts everybody out. So each node kept a sixteenth of a block.
That was [too much from 24 nodes](../../bugs/fixed/many-doors-expire-payments.md), and [too little for one busy wallet](../../bugs/fixed/flood-refuses-busy-wallets.md).

A node cannot tell many small shares from one flood, since both arrive by gossip. But it can tell whether a payment outranks what arrives.

| Option | Verdict |
|---|---|
| Let the share shrink to nothing as the oldest ages | Not built. A cheap flood would shut out every wallet that does not tip |
| Count all that peers send against the share | Not built, for the same reason |
| Divide the share by the peers that bring transactions | Not built. Gossip hides where they entered |
| Close wholly for a few blocks, and open again if the flood goes on | Not built. Stock wallets would fail in each such probe, and all nodes must probe together |
| Count, in the pool, what has the newcomer's priority or a higher one | **Chosen.** It needs no memory, and is the same count at every node. Its price is a `validate` before some refusals |

## The model

A script played the queues in steps of 20 or 100 ms: three kinds of call, 150 ms of gossip, and half a second to finality. It has no runs of nonces, and is not in this repository. Each figure is one run.

| 200 nodes, a rising price, and an era of 64 | Expired before | With a quarter of a block: expired; longest wait in blocks | With a half |
|---|---|---|---|
| Fast preset, 1.5 times its capacity | 61,184 | 0; 25 | 0; 28 |
| Fast, 5 times | 413,000 | 0; 45 | 0; 56 |
| Full preset, 1.5 times | 36,200 | 0; 16 | 0; 21 |
| Full, 15 times | 564,224 | 0; 39 | 16,976 |

| Refused, of 4,000 a second through 24 nodes on the fast preset | Before | The share alone | With tight blocks, as built | And with less weight on age |
|---|---|---|---|---|
| 5% of the slots lost | 0 | 0 | 0 | 0 |
| 10% | 0.6% | 0.6% | 0.4% | 0.3% |
| 15% | 2.2% | 2.2% | 2.1% | 1.2% |
| 20% | 3.6% | 3.6% | 3.0% | 1.6% |
| One payment in 10,000 misses its authors for 5U | 5.0% | 5.0% | 0 | 0 |
| One in 100,000, for 15U | 5.7% | 14.3% | 0.1% | 0 |

So the share needed [the tight blocks](../../bugs/fixed/straggler-closes-every-door.md) beside it. A run of lost slots still causes refusals below capacity, since the backlog then passes its bound.
The last column counts a backlog's age only up to the time that its places need. It was not built: it lets the lower kinds of call wait for up to `LATE` in any overload.

## Real nodes

These had three or four Kestrels and the lab on two cores of a crowded machine. Blocks held 240, a tenth of the fast preset's, and the loads were scaled alike.

| Run | Result |
|---|---|
| Two thirds of capacity, through two nodes, with half of the wallets retrying | Passed. None of the 15,935 at the full rate was refused, and 0.13% of all were, while the nodes were cold |
| The same through three, with a quicker ramp | Cut off before its verdict. Waits rose to 23 s while the nodes were cold, and were back near 1 s at the full rate |
| `excess/comeback`, at half of capacity | Passed. All was normal within 23 to 33 s of the pause's end. It was not run on the earlier rule |

## What we got wrong first

A payment with no era ranks below a flood at today's price, so it never led, though blocks had space for it. `quotes.test.ts` failed for that. Such payments now have a sixteenth of a block between them.

## Gaps

[One retry let in a whole run](../../bugs/fixed/retried-run-passes-the-door.md).

| Option | Verdict |
|---|---|
| Refuse the missing nonces when their sender has much waiting | Not enough. What was accepted behind them would expire |
| Refuse whatever would wait behind a gap | Not built. A busy sender would gain [a nonce or two in each round](wallets-that-come-back.md#what-changed) |
| Count gaps in the backlog | Not built. A far nonce is free, and would close the door |
| Have a far nonce claim room for its gap, against other claims alone | **Chosen** |

## Tests and promises that changed

- `WaitLimitTest` lost the case in which an address keeps a thirty-second of a block beside a flood of its own rank. Light addresses now get nothing there, where they got a sixteenth.
- In `theRoomShrinksByABlockForEachThatPassesSomethingOver`, the flood's senders with nothing waiting now lead, so one step asks only about a sender that has a run.
- `whatNoBlockTakesKeepsNobodyOutForGood` now needs a sixteenth of a block to be left over, where one payment did.
- P321 no longer covers a nonce that is too far ahead to run within its era.

## Limits

- A flood through a node that refuses nothing keeps out all that neither outranks it nor tips. It must fill blocks, and pay for a quarter of each at the wallets' own rank. That need not move the price.
- With a run that never pays in place of that quarter, it keeps out senders that have a payment waiting, but not the others.
- Nodes see each other's payments only after gossip. If a whole block's worth is offered in that time, through many nodes, the oldest can still starve. That is 20 times the full preset's capacity at 300 ms.
- Claims are each node's own. Some 30 accounts that retry runs of several blocks, each through another node, could still queue for an era.
