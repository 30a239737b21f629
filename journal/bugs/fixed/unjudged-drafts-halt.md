# `unjudged-drafts-halt`: a pair that was the only author ignored its one sound node's drafts

**Found by** a tester of the fix of [`lagging-node-consents`](lagging-node-consents.md), which brought it in, in two of two runs on real processes.

**How it showed.** The signer died just as the set changed. A node that had missed the change came back with no peers, and connected first. Nothing was sealed in 40 slots, and no alarm was raised.

**Cause.** The partner's drafts were dropped, so the lagging node was never asked anything. It neither caught up nor became absent.

**Fix.** In a dropped draft's place, the lagging node gets a wish with no keys (G8.3). The tester proposed this, and with it saw no halt and no second seal in two runs each.

**Cost.** None.

**Test.** `PairSignerTest.butTheOneThatIsBehindIsGivenWorkAndSoFallsAbsent`.

**A later tester** ran the case again on real processes, once with each client behind. Finality was back within 8 slots.
