# `patched-nodes-slow-their-pairs`: payments wait after every node of one client is patched in a dispute (open)

**Found by** [runs of `pairs-disagree-many.toml`](../../../docs/results/pairs.md), in which the longest wait was 27 s.

**Cause,** by reading. In a dispute, a node may hold up a wish for 2U before it is late (G10). So a node that has just started, and is still cold, sets its pair's pace.

**Why it is left.** That node may be at work on the very block that it will refuse, and a faulty partner can give it that work. Signing without it would sign the disputed bug. A restart does not show that it was patched, or that it was the wrong one.

**Test.** `PairSignerTest.aNodeThatIsPatchedInADisputeDoesNotSetThePaceWhileItIsCold` is expected to fail. It shows that wait, and not the whole 27 s.
