# `busy-connection-closed-as-idle`: a connection was closed during its call

**Found by** a tester of the public service, at `5d4a5efb`.

**How it showed.** Behind nginx, one client's 40 calls at once gave 502, also to a bystander.

**Cause.** A connection counted as idle while its request arrived, and while its answer went to the socket.

**Fix.** It is busy from its headers, for up to 5 s of arriving, until its answer is written. A proxy's connection then counts as the proxy's again, so that no client's limit closes one that the proxy is about to reuse.

**Cost.** Such a client gets 429 more often.

**Test.** `PublicServiceTest.aConnectionWhoseRequestIsArrivingIsNotIdle`.
