# `handshakes-from-many-subnets`: callers lose their place in a flood

**Found by** reading.

**Cause.** A Kestrel keeps 256 unfinished handshakes. If each is from another subnet, the oldest goes, so over 256 subnets that call faster than a handshake takes push out every caller.

**Fix, in part.** It remembers the addresses from which a member, a pinned peer or a boot node has called. One handshake from each of those goes last. That is forgotten at a restart.

**Still open** for a caller that it has never met. Before the handshake ends, nothing but the address tells that caller from one of the flood, so no choice of victim is better than a draw.
More places only raise the number of subnets. The node's own dials and its open connections are not touched.

**Tests.** `OpenHandshakesTest.aFloodFromManySubnetsSparesAnAddressFromWhichAVettedPeerHasCalled`, and the expected failure `aFloodFromManySubnetsSparesANewcomer`.
