# Under a flood, a busy wallet that outranked it was refused

**Found by** the author of [the door's one measure](../../decisions/node/one-measure-at-the-door.md), at `4737d94a6`.

**How it showed.** In one run of `floods/many-addresses`, 37% of the ordinary payments were refused at least once, and their p99 was 141 s, against a bound of 30. It was 13.7 s at `afa24df7`. None was lost.

**Causes,** by reading. Their shares are not traced.

- The flood's oldest are outranked by its newest. To save them, every node narrowed to a thirty-second of a block for a busy address, though its payments would have left room enough.
- An address had the age of its oldest. So one put that waited behind the flood kept out all the transfers from its address.

**Fix.** [What leads has a quarter of a block](../../decisions/node/one-share-for-the-network.md), whatever the age of its address.

**Tests.** `WaitLimitTest.whatLeavesAFloodMostOfEachBlockIsNotRefusedForIt`, which was expected to fail before, and `aCallThatWaitsBehindAFloodDoesNotKeepOutItsAddresssPayments`.

The scenario ran once on each rule, with seed 1, cut down to three Kestrels and a small state, on two cores of a crowded machine.

| | Ordinary payments refused | Their p99 | The outbidders' p99 |
|---|---|---|---|
| `43764723a` | 21.7% | **36.7 s** | 11.4 s |
| With the share by priority | 0.1% | 17.1 s | **17.3 s** |

The second run missed the outbidders' bound of 13 s. None of them was refused, and builds shared its cores, but that was not traced. The whole scenario, with Ordo, has not been run again.

**Cost.** A node validates some of what it then refuses: about 16 of an address's in each block, and as many more as it lets in.
