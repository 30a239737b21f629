# `signer-trusts-at-stale-height`: `history trust` went by the height of an earlier stall

**Found by** a tester of [the fix for that command](signer-trust-does-not-last.md), on real processes.

**How it showed.** A signer that had once seen a stall was trusted without being run first. The command succeeded, and the trust did not last.

**Cause.** The saved height never expired.

**Fix.** The signer deletes it once finality moves and every log is trusted (G13.3), so the command refuses. One that was stopped in an earlier stall still has that height, and needs the command twice.

**Cost.** None.

**Test.** `ClaimDeskTest.onlyInAStallItKeepsTheLowerOfItsNodesHeights`.
