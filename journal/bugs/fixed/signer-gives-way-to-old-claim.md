# `signer-gives-way-to-old-claim`: a signer gave way to the machine that it had replaced

**Found by** a tester of signing, at `5d4a5efb`, on real processes.

**How it showed.** A pair took a key over while one node was down. After a clean restart it took the old machine's claim for a standby's, and finality stayed stopped.

**Cause.** The spec's. The log's term rose only once both nodes had been admitted.

**Fix.** It also rises on one node's word while the other is absent or deaf, but only once the claim's base is borne out: by the partner's height, or by the votes that prove the lone node's round (G13.2).
Saving either node's claim unchecked would let one faulty node hide every later standby for good.

**Cost.** None in messages or signature checks.

**Test.** `ClaimDeskTest.aLoneNodesClaimBecomesTheTermOnceVotesBearItsBaseOut`, and `PairStoriesTest.aPairThatTookOverWithOneNodeKeepsTheKeyWhenItRestarts`.
