# `divergence-outlasts-lost-block`: a mended node stayed stopped

**Found by** the author of [forgotten-divergence](forgotten-divergence.md), which left it open.

**Cause.** A diverged node resumes once the block proves valid (D3). If damage had taken that block, or the state below it, there was nothing to execute.

**Fix.** It then executes the witness in its report, which needs no database. If that is valid it resumes, and fetches and executes the chain as usual.

**What is left.** It still waits for its operator, and names the file to delete, if the report is lost too, or it diverged on a header and has lost the parent.
So it does if the mended execution reads more than the failed one did, which a tester showed with a substitute, in two runs of two.
Resuming unasked would be `forgotten-divergence` again. Fetching the chain anew while still refusing to sign would cure all three, and was not written.

**Test.** `TrustTest.aNodeThatHasLostTheRejectedBlockJudgesItAgainByItsReport`, and the expected failure after it.
