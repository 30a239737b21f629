# `slow-signer-clock-weakens-floors`: a slow clock lets a deaf node bear out old floors

**Found by** the review that listed the bugs of `5d4a5efb`, by reading.

**How it showed.** A signer has lost its log. One node lies, and leads the other, which has no peers, through old rounds. The log is then trusted with floors below its lost votes.

**Cause.** Only blocks from after the signer's start should count (G8), and it judges that by its wall clock.

Reading it again showed a second way, which needs no wrong clock. Precommits alone move F, and end no round. So the liar could show the newest blocks, and keep its partner in an old round.

**Fix.** The signer reads no clock for this. It asks the deaf node for its votes, and follows a block that over f precommit down to an echo of a claim that it drew in this run. That round had not ended when the run began, and the node counts only once it is past it (G8).
Neither client changed, since both answer such questions already. Having the node recognise its partner's claim would have changed both, and the form of a run.

**Cost.** Some dozens of blocks are sent to the signer, once, when a log is lost and a node is deaf.

**Test.** `PairSignerTest.aNodeThatIsLedThroughOldRoundsBearsNoFloorOut`, in three forms. It replaces the expected failure, and the test of the same inputs with a right clock. The node in `aNodeThatFollowsTheChainUnheardKeepsNoLogUntrustedForLong` now answers the signer.
