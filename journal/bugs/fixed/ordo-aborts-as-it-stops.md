# `ordo-aborts-as-it-stops`: a node that stopped while its threads were starting could abort

**Found by** CI, at bb7bbc731.

**How it showed.** "a flipped balance is not served" in `ordo/test/disk.test.ts` waited 90 s for an answer or an exit code, and got neither. A death by a signal looks like that. The log has neither the signal nor the node's output, so the link to the cause below is inferred: 122 starts of the real node on such a database all ended well.

**Cause.** That node finds the damage as it starts, and exits while its threads may still be loading. Each loaded the ECDSA binding, which throws a C++ exception if its thread is ended meanwhile. A script that starts three of Ordo's threads and exits at a random time died of SIGABRT (`Napi::Error`) in 2 of 121 runs. No other binding has that exception.

**Fix.** A thread loads the binding at its first ECDSA signature. The main thread still loads it at the start.

**What is left.** An exit just as a thread is inside that binding, for an ECDSA signature, may still abort.

**Test.** `ordo/test/thread-start.test.ts`. The test that failed is unchanged.
