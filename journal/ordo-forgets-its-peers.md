# `ordo-forgets-its-peers`: a restart needed a boot node

**Found by** a tester of the network, by reading, at `5d4a5efb`. The guide says that a node remembers its peers.

**How it showed.** An Ordo that nobody dials had no peer after a restart, unless a boot node was up.

**Cause.** Its address book was only in memory.

**Fix.** With discovery on, it keeps the addresses of its last 64 peers in the chain database, but for pinned ones and those that N5 bars.

**Test.** `pins.test.ts`, "a node finds its peers again with no boot node".

**Cost.** One new record, which earlier releases ignore.
