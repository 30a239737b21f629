# `join-waits-without-end`: a join with no peer never ended

**Found by** a tester. It stood in the known issues of `5d4a5efb`.

**How it showed.** If no boot node took its call, `kestrel join` warned every ten seconds for ever. An archive's backfill hung in the same place once its last peer had gone.

**Cause.** A request waited for a peer with no bound.

**Fix.** After 90 s with no peer to ask, the request fails. The join exits with advice, and keeps what it has fetched. The backfill goes on to the node's own peers.

**Cost.** A join must be run again after a longer outage.

**Test.** `SyncLinksTest.aRequestIsGivenUpOnceNobodyHasTakenACallForLong`.
