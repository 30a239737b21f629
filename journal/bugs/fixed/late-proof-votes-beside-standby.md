# `late-proof-votes-beside-standby`: a proof of admission had no age

**Found by** a tester of the signer, on real processes, before [the proof](../../decisions/signing/proved-admission.md) was merged.

**How it showed.** A faulty node kept its proof back until a standby had voted. The key was slashed, with the sound node present.

**Cause.** The sound node had joined in between, and never read the standby's claim. Or the faulty one had raised the log's term above that claim.

**Fix.** A proof must be no older than a present partner's start, and of its node's greatest claim. [With the partner absent](../open/lone-liar-ignores-standby.md) the bug remains.

**Tests.** In `PairSignerTest`: `aProofFromBeforeThePartnersStartCountsForNothing` and `aProofCountsOnlyOfTheNodesGreatestClaim`.
