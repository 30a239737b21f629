# `handshakes-from-many-subnets`: callers lose their place in a flood

**Found by** reading.

**Cause.** A Kestrel keeps 256 unfinished handshakes. If each is from another subnet, the oldest goes, so over 256 subnets that call faster than a handshake takes push out every caller.

**Fix, in part.** It remembers the addresses from which a member, a pinned peer or a boot node has called. One handshake from each of those goes last. That is forgotten at a restart.

**A flood that lasts.** We had thought that nothing tells a newcomer from one of such a flood. But to push callers out, each of its subnets must call again and again, and so lose place after place.
A node now counts those losses, for the last 65,536 subnets. Of the older half of its handshakes, the one whose subnet has lost most goes.

Counting in the whole table would let quiet subnets that hold every place shut out a caller that had lost once. With the younger half left alone, that caller has the time of 128 calls.

**Cost.** It had the time of 256. The counts take about 8 MB when the table is full, by arithmetic.

**Still open** while each call comes from a subnet that has lost no more than the caller's: in a flood's first pass, or from over 65,536 subnets. Those calls look exactly like a newcomer's, so no choice of victim spares it.
More places only raise the number of subnets. The node's own dials and its open connections are not touched.

**Tests.** `OpenHandshakesTest.aFloodFromManySubnetsSparesAnAddressFromWhichAVettedPeerHasCalled` and `aFloodThatComesFromTheSameSubnetsAgainAndAgainSparesANewcomer`. The expected failure is `aFloodFromManySubnetsSparesANewcomer`.
