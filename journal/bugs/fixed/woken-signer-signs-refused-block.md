# `woken-signer-signs-refused-block`: a signer took its own pause for a node's exit

**Found by** a tester of the core, at `5d4a5efb`, on real processes.

**How it showed.** A signer was paused for five slots, so both nodes hung up. On waking it read the faulty node's old wish and the end of the sound node's connection, and signed a prevote that the sound one refuses.

**Cause.** The spec's. A connection's end made its node absent at once, even if the signer had caused it (G10).

**Fix.** A pause gives [grace](cut-signer-finalizes-refused-block.md) too. A node whose connection ends or is replaced in its grace stays present, and has 5 s to dial again. Only one end renews the grace, or a node could stay present by hanging up.

**Cost.** A node that exits while its signer is paused is waited for 8 s. So is a dead partner when the only running node restarts, where it was 3 s.

**Test.** `PairSignerTest.oneThatWasPausedWaitsForTheNodeThatHungUpMeanwhile`.
