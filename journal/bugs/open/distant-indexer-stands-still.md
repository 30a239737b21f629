# `distant-indexer-stands-still`: a far Subsquid indexes nothing new

**Found by** a tester of applications, at `5d4a5efb`.

**How it showed.** With hot blocks, a WebSocket and 50 ms each way, it stood at #13 while #66 was final.

**Cause.** It passes over a head that has become final during its round trip.

**It is open,** and an expected failure in `library-faults.test.ts`. The fault is the library's, and only delaying finality's notices would hide it. The guide gives the way round, an `http://` address.
