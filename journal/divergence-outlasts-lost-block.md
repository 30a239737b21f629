# `divergence-outlasts-lost-block`: a mended node stayed stopped

**Found by** the author of [forgotten-divergence](forgotten-divergence.md), which left it open.

**Cause.** A diverged node resumes once the block proves valid (D3). If damage had taken that block, or the state below it, there was nothing to execute.

**Fix.** It then executes the witness in its report, which needs no database. If that is valid it resumes, and fetches and executes the chain as usual.

**What is left.** It still waits for its operator, and names the file to delete, if the report is lost too, or it diverged on a header and has lost the parent.
Resuming unasked would be `forgotten-divergence` again.

**Test.** `TrustTest.aNodeThatHasLostTheRejectedBlockJudgesItAgainByItsReport`.
