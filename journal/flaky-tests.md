# Tests that failed now and then

Three runs of the whole suite each failed one test, a different one each time. A rare failure is cheapest to find by running that one test many times side by side.

| Test | How often | Cause | Mend |
|---|---|---|---|
| `failover`, where the old process may also hear its standby | 3 of 30, on a Kestrel | The node looked at its keys once a second. On waking it drew a claim on the same block as the standby had, and won the tie. So it was overtaken for only 0.8 s, and never told its operator (S15) | It also looks when a write or a move of F has just overtaken a key |
| `rival-blocks` | 1 of about 15 | We believe, but did not see again: the attack freezes a node for 8.1 s, and a payment may wait 8 s for its copy. One that was in flight got 4006 on waking | The wait passes in steps of a second, so a freeze uses up one step |

**Wrong guesses.** A lag of 9 slots and nine relayed rivals looked like the breach of `rival-blocks`, but every sound run has them.
For `failover` we first blamed a vote of the standby, which takes the log's trust before the claim can. That silenced the warning too, and is mended, but it was not what had happened.
