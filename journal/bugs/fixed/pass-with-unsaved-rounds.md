# `pass-with-unsaved-rounds`

**Found by** `bin/lab sim --seed 1` at `6f80a721d`, whose dice differ from today's. Runs 12 and 239 broke "durable before sent". Neither showed a second signature.

**Cause.** Both traces show the same. A node lost its chain, began to store the move of F back to its saved F, and signed while the disk was still busy with that: for 0.3 s in one run, and 3 s in the other.
F10 lets a node vote while a move is stored, as if it were over. But S3.2 has it save nothing while F is below the saved one, and Kestrel asked that of the stored F. So it voted by the new F, and skipped the save by the old.
Both votes were passes, but any vote could have been. A second loss of the chain could then have taken its target from the node. The key's own log was written, so it could not have signed twice.

**A wrong guess.** We first took the check to demand more than the spec. The check was right, and is unchanged.

**Fix.** Votes wait for such a move, as they do for a change of set. F10 now says so. It costs one write, once after a chain is lost.

**Test.** `SigningOrderTest.norWhileALostChainIsFinalizedAgainSinceNoRoundsCouldBeSaved`.
