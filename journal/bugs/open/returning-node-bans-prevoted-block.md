# `returning-node-bans-prevoted-block`: a node that comes back can ban the round's ghost

**Found by** a tester of the core, at `5d4a5efb`, on real processes.

**How it showed.** While one client's nodes were away, a quorum prevoted a block that this client misjudges. One came back before its pair had precommitted, and refused the block. Finality stopped until the sound client was chosen.

**Cause.** The spec's. A key precommits only the ghost, and never a banned block (G4).

**Fix.** The key signs a pass in that place (G4). It names the last estimate and finalizes nothing, so it is as safe as after a restart. Once t have passed, the next round goes on without the block.

We first had it wait for the round's timer. The test still failed: with its only block banned, the node had never woken in that round.

**Cost.** None.

**What is left.** If fewer than t keys oppose the block, it stays the estimate, since it may be final somewhere. A refusal of that block still needs an operator's choice, as [the limits](../../../docs/limits.md#halts-that-need-an-operator) say.

**Test.** `PairClaimsTest.aKeyEndsARoundWhoseGhostItsPartnerHasSinceRefused`, which now also names the ballot. `soItDoesTheNextRoundIfThatBlockIsTheEstimate` shows what is left, and is expected to fail.
No rule can mend it: the key must vote at or above a block that may be final, and its signer gets the same messages if the refusal is true.
