# One address had a Kestrel's honest peers closed

**Found by** the review that listed the bugs of `eb5758e0`.

**How it showed.** A stranger held 251 unfinished messages of 261 KiB. A new node then stayed at block 0 for as long as the stranger did.

**The cause.** All connections shared 64 MiB, and the single fullest was closed when that ran short. That was always the honest peer in the middle of a large block.

**The fix.** Strangers and vetted peers now have 64 MiB each. Within either, `Buffers` closes the fullest connection of the fullest address of the fullest subnet, so spreading bytes over connections pushes out only their owner.

**The cost.** Buffers can take 128 MiB where they took 64. Strangers in very many subnets can still have another stranger closed that holds more than any of them. They cannot touch a vetted peer, though eight or more vetted ones that lie together can.

**The tests.** `BuffersTest`, `TransportTest.strangersThatFillTheirBuffersTakeNothingFromAVettedPeer`, and `bin/attack buffer-squat`.

**A second reader** read the fix, found no fault in it, and staged no new attack on it.

## In Ordo

Ordo already had separate budgets for strangers and vetted peers, and withstood this: it caught up in 0.9 s.
