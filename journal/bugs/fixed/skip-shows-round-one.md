# `skip-shows-round-one`: operators who followed the guide skipped into rounds that their keys had voted in

**Found by** a tester of the operator's guide, on real nodes of both clients, in 3 of 3 runs.

**How it showed.** A set had lasted for 1,060 rounds, and its validators lost their logs, mirrors and saved rounds. Each node then showed round 1, so the operators skipped to 1,001, and trusted the logs.
Every key voted again in rounds 1,001 to 1,060, and a report of that cost one its stake. With the mirrors intact, the stall just went on.

**Cause.** The spec's. `history skip` compared its round only with the saved rounds, which are the very thing that was lost.

**Fix.** It also refuses a round that is less than 500 above that of F's justification, or of a vote or floor in the logs, and names the highest of those (S12). The guide says how to learn that round.

**Cost.** No skip is to a round below 500. The command now opens the logs, as the other `history` commands do.

**What is left** is the operator's word. No node can know how far the set went if the logs and mirrors are lost, and over 500 rounds had ended since the F that it still has. The guide says to go far higher if a finalized block was lost.

**Test.** `TroubleTest.aNodeThatHasLostItsSavedRoundsSkipsOnlyFarPastThoseThatItKnowsOf`. In `ordo/test/clock.test.ts`, "nor to one that is near a round of their chain or logs, though the saved rounds are lost".

**A later tester** ran the case again on a Kestrel and an Ordo: with the logs lost, with the mirrors too, and with the logs and Ordo's chain. Each time both named round 1,060, and refused 1,001 and 1,559. After a skip to 1,560 finality resumed, and no key voted twice.

**A later tester** reran the case on real nodes: both clients refused round 1,001 and named round 1,059, and a skip to a thousand above the true round ended the stall with no second vote.
