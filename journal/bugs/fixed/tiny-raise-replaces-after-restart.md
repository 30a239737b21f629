# `tiny-raise-replaces-after-restart`: one unit of tip displaced an accepted payment

**Found by** a tester of payments, at `5d4a5efb`.

**How it showed.** A node refused B with 1014, kept it as a peer's copy, restarted, and ran B in place of its own A.

**Cause.** A record's leader was simply its highest tip. Only A's place in the pool held B off.

**Fix.** The node's own come first, then the copies, each oldest first. A later one leads only if it can replace the leader so far. Age alone would not do, since a recall loses it.

**Cost.** None.

**Test.** `KeptTest.aCopyWhoseTipIsHigherByTooLittleDoesNotTakeTheLeadAtARestart`, and the one after it.
