# `ordo-forgets-its-peers`: a restart needed a boot node

**Found by** a tester of the network, by reading, at `5d4a5efb`. The guide says that a node remembers its peers.

**How it showed.** An Ordo that nobody dials had no peer after a restart, unless a boot node was up.

**Cause.** Its address book was only in memory.

**Fix.** With discovery on, it keeps the addresses of its last 64 peers in the chain database, but for pinned ones and those that N5 bars.

**Test.** `pins.test.ts`, "a node finds its peers again with no boot node".

**Cost.** One new record, which earlier releases ignore.

**A peer that was pinned later** was still dialled at its remembered address, though a pin with no address says that the peer will call. This was found by reading.
A second record now has each one's identity, and a start leaves out those that are pinned. The test is "a remembered peer is not dialled once it is pinned with no address".
