# A payment's way to its author

*2027-01-10*

**The problem.** [On 600 validators](../../runs/where-the-time-goes.md) a payment needs far longer to reach an author than the links do, which take at most 100 ms.
This is the share of payments that a block took, by their age when it was begun, at `9325c9d4`:

| Age, ms | 100 to 150 | 200 to 250 | 300 to 350 | 400 to 450 | 500 to 550 |
|---|---|---|---|---|---|
| 1,000 a second, an author in the wallet's region | 72% | 93% | 97% | 99% | 100% |
| In another region | 15% | 58 to 65% | 83% | 95% | 99% |
| 2,000 a second, a Kestrel in another region | 15% | 46% | 70% | 89% | 97% |
| An Ordo there | 5% | 28% | 50% | 71% | 89% |

A wallet's node already sends its clients' payments whole to every peer, so about eight nodes of each region have one after a single trip. From there it goes by offers.
A node wants those from seven peers, of which two or three are near, so there are about three more hops. Each waits for a tick of 50 ms, for a request, for `validate`, and for any import to end.

**Options,** all of them policy. We ran `lab sim scale --validators 300 --full-nodes 12 --via-full-nodes --preset fast --slot-millis 300 --slow-percent 30`, once each. All nodes are Kestrels there. The code is in `d43fb193`.

| At 600 a second | Submit to a block, median | Submit to final, median; p99 | Messages a slot |
|---|---|---|---|
| As it is | 313 ms | 648; 879 | 381 |
| Want offers from every near peer | 299 | 632; 851 | 416 |
| Only the next author does so | 302 | 635; 857 | 382 |
| Ticks of 20 ms | 284 | 623; 861 | 502 |
| The last two together | 280 | 616; 842 | 501 |

| At 500 a second, on hosts twice as slow | | | |
|---|---|---|---|
| As it is | 355 | 915; 1,201 | 411 |
| The same six ticks a slot, crowded before its end | 356 | 883; 1,243 | 395 |
| With that, the next author wants every near peer's offers | 342 | 1,036; 1,356 | 424 |

The least that the first column could be is about 230 ms: half a slot, the building, and one trip.

**None is kept.** The best gains 30 ms for a third more messages, and messages are what slow hosts pay for. The free one gains 11 to 14 ms, which is less than finality differs by between runs.
We had expected crowding the ticks to be worth two hops. It gained nothing, and we did not find out why.

The simulated way takes about 145 ms, and the real one 200 to 350. So we take most of the real gap to be busy relays, and not the policy. What should help is fewer hops, through nodes with time to spare.
