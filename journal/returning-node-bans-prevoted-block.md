# `returning-node-bans-prevoted-block`: a node that comes back can ban the round's ghost (open)

**Found by** a tester of the core, at `5d4a5efb`, on real processes.

**How it showed.** While one client's nodes were away, a quorum prevoted a block that this client misjudges. One came back before its pair had precommitted, and refused the block. Finality stopped until the sound client was chosen.

**Cause.** The spec's. A key precommits only the ghost, and never a banned block (G4).

**What was done.** Nothing yet. The signer cannot tell a false refusal from a true one, so it must not precommit the block. It could sign a pass in that place (S8.1), which ends the round if at most f keys have precommitted the block. That is untried.

**Cost.** None.

**Test.** `PairClaimsTest.aKeyEndsARoundWhoseGhostItsPartnerHasSinceRefused` is expected to fail.
