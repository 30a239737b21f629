# `false-alarm-after-heal`: a pair's node that gets the votes late is said to have a bug

**Found by** a tester of P42, once in three records, with slots of 1 s on a starved host. It is of rank 3: nothing was lost or signed wrongly.

**How it showed.** A split of 65 blocks healed. Kestrel wished a precommit, and Ordo said that it counted the votes otherwise. The precommit was signed about 2 s later, but both nodes said for 20 s that one client had a bug.

**Cause.** A wish that meets a wait for a slot and a quarter is a dispute (G11). We first held that the signer cannot tell a node that is late with the votes from one that miscounts them. It can, since all that a node lacks passes through it.
Reading the rule against that, we found three kinds of lateness that it counted as disagreement. Each raises the alarm in a test with slots of 1 s and a delay of 2 s, as in the record. Which of them struck there is not known.

| The node says `votes`, and | Why it counted | Now |
|---|---|---|
| Is starved, and says nothing more | Only holding up a wish stopped the count, and its last answer stood. With short slots the alarm came before its 3 s of credit ran out | No time counts in which either node is late |
| Has asked, but its partner is slow to show them | Nobody was late for that | The partner is late after T, and absent if it keeps on |
| Is fetching the long fork that other votes name, as after a split | Fetching excused only `block` | It excuses `votes` too, within the same bound |

**Not chosen.** A longer wait would break the promise of an alarm within two slots, and only move the line. Ending the dispute when the node agrees would still raise the alarm first, and would hide a node that miscounts until further votes come.

**Tests.** `PairSignerTest.aNodeThatGetsTheVotesLateAndThenAgreesIsNotSaidToHaveABug` has the three cases, and each failed before. Its first form had a node that never asked for the votes, which breaks G5, and which the test beside it requires to raise the alarm.
A node that is shown the votes and still differs raises it within two slots.

## Other false alarms

We counted every dispute of a sound pair in 900 simulated runs, leaving out those with wrong clocks or a client's bug. There were five, in storms of crashes and cuts, and none was about votes.
Three said `better` to a ballot, and two said `time` to a draft. Four of the five had clocks up to a second apart. They are not traced.
