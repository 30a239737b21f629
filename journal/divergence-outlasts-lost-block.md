# `divergence-outlasts-lost-block`: a mended node stayed stopped

**Found by** the author of [forgotten-divergence](forgotten-divergence.md), which left it open.

**Cause.** A diverged node resumes once the block proves valid (D3). If damage had taken that block, or the state below it, there was nothing to execute.

**Fix.** It then executes the witness in its report, which needs no database. If that is valid it resumes, and fetches and executes the chain as usual.

**What is left.** It still waits for its operator, and names the file to delete, if the report is lost too, or it diverged on a header and has lost the parent.
So it does if the mended execution reads more than the failed one did, which a tester showed with a substitute, in two runs of two.
Resuming unasked would be `forgotten-divergence` again. Fetching the chain anew while still refusing to sign would cure all three.

**Why that is left.** It needs a third state in both clients and in a pair's signer, diverged but importing, which D3 forbids. It would spare one command to an operator who is already mending that node, and whom the log tells what to do.
A smaller cure is to resume when the replay misses a node, since the execution must have changed. But that does not show that the block is valid now, and a damaged witness looks the same.

**Test.** `TrustTest.aNodeThatHasLostTheRejectedBlockJudgesItAgainByItsReport`, and the expected failure after it.
