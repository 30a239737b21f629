# `forgotten-head-ends-node`: a dropped block could end the node from a pool's thread

**Found by** a reviewer of the code, at `4ade88f4`. It was never seen on a real node.

**Cause.** F10 can drop the pool's head from the store before the pool has moved. The pool then only caught up with finality, which need not move it, and threw `StateGone` on a thread that has no handler.

**Fix.** It steps back to a block that has a state.

**Test.** `ForgottenHeadTest`.

**Cost.** None.
