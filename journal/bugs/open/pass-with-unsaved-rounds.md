# `pass-with-unsaved-rounds`: the simulator's check and S3.2 disagree (open)

**Found by** `bin/lab sim --seed 1` at `6f80a721d`, whose dice differ from today's. Runs 12 and 239 broke "durable before sent". Neither had trees, and neither showed a second signature.

**Cause,** from the trace of run 12. A node lost its chain in a power cut, and was still finalizing its way back to its saved F when its key signed a pass. It saved no rounds first.
S3.2 says that a node saves nothing then, and that its keys may still sign. The check demands saved rounds before every vote. Run 239's vote is a pass too, but it was not traced.

**Why it is left.** Either the check demands too much, or the spec allows too much, and we have not decided which. The check is unchanged.

**Test.** None yet: the runs that the tests play today do not show it. `bin/lab sim --seed 1 --replay 12` does, at that commit.
