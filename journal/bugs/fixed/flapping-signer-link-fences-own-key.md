# `flapping-signer-link-fences-own-key`: a pair took its own claims for a stranger's

**Found by** a tester of signing, at `5d4a5efb`, on real processes.

**How it showed.** In a stall, both links to a signer were reset 45 times, and the signer was restarted. Its key stayed fenced.

**Cause.** The spec's. Each connection draws a claim, and Terms gave only the greatest 64.

**Fix.** Terms also gives each logged claim that a Read has shown (G13.2). Leaving those out of Counted would be simpler, but an admitted key must still stop at a claim that a copied log knows.

**Cost.** Terms can be 1.6 MB. A log keeps 1,024 claims, and a signer of k keys tells 100,000 / k of each, so more reconnections than that in one stall, and then a restart, still need `history trust`.

**Test.** `ClaimDeskTest.aNodeIsToldOfEveryLoggedClaimThatItMeets`, and `PairStoriesTest.aPairKnowsItsOwnClaimsHoweverOftenItsLinksFlapped`.
