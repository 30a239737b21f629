# One address had a Kestrel's honest peers closed

**Found by** the review that listed the bugs of `eb5758e0`.

**How it showed.** A stranger held 251 unfinished messages of 261 KiB. A new node then stayed at block 0 for as long as the stranger did.

**The cause.** All connections shared 64 MiB, and the single fullest was closed when that ran short. That was always the honest peer in the middle of a large block.

**The fix.** Strangers and vetted peers now have 64 MiB each. Within either, `Buffers` closes the fullest connection of the fullest address of the fullest subnet, so spreading bytes over connections pushes out only their owner.

**The cost.** Buffers can take 128 MiB where they took 64. Strangers in very many subnets can still have another stranger closed that holds more than any of them. They cannot touch a vetted peer, though eight or more vetted ones that lie together can.

**The tests.** `BuffersTest`, `TransportTest.strangersThatFillTheirBuffersTakeNothingFromAVettedPeer`, and `bin/attack buffer-squat`.

**A second reader** read the fix, found no fault in it, and staged no new attack on it.

## Still open: many subnets

We weighed three other choices of victim, on paper. Each loses to some attacker that today's rule withstands.

| Close the one that | Loses to |
|---|---|
| Has held its bytes longest | One quick subnet, against any slow honest peer |
| Has most bytes × time | Five quick subnets, against an honest peer that takes 30 s over a megabyte. Today that takes 64 |
| Was not asked for anything | Strangers that claim a head, and so are asked |

A fixed share for each connection cannot hold the largest message. So it is left: memory is bounded, and the victim is of the attackers' own kind and may call again.
The expected failure is `BuffersTest.bytesThatAreSpreadOverManySubnetsCloseNoFullerConnection`.

## In Ordo

Ordo already had separate budgets for strangers and vetted peers, and withstood this: it caught up in 0.9 s.
