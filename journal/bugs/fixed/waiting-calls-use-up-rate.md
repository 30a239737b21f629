# `waiting-calls-use-up-rate`: a waiting call was charged at each try

**Found by** a tester of the public service, at `5d4a5efb`.

**How it showed.** polkadot.js got -32005 while its node caught up, and never became ready.

**Cause.** The server tried the call again four times a second, and took a token each time.

**Fix.** Only the first try is charged, also for an answer that waits for room.

**Cost.** None.

**Test.** `PublicServiceTest.aCallThatWaitsIsChargedOnce`.
