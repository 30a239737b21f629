# The whole network, on many machines

*2027-01-08*

**The question.** One machine of 32 cores holds about fifty loaded nodes, and nearly each is a peer of every other. So it cannot say what many hops, real links that lose packets,
and 600 separate voters add to the wait. Nor can it say whether 3,600 nodes find each other, at the start, after a power cut or after a partition. We first rehearse on 15 hosts, to learn how many cores the whole needs.
