# `restored-machine`: a machine that was restored with its mirror voted twice in a stall

**Found by** the review that listed the bugs of `eb5758e0`.

**How it showed.** A key prevoted in a round that then stalled, and no running peer held the vote. Its machine was restored from an image, or its export was imported again. It resumed (S8), and prevoted another block.

**Cause.** "It voted and was restored" and "it stopped before voting" leave the same disks and the same messages. Resuming trusted the log.

**Fix.** The t heartbeats that let a key resume in round p show that no earlier run voted past p+1. In those two rounds it signs **passes** (S8.1): they name the last round's estimate and let the round end, but count in no justification and no offence.
A key that is ahead of its node says `untrusted`, so that it vouches for nobody, and a signer signs it no other heartbeat.

An earlier run may also have entered the next set, so a resumed key falls silent at a change of set. The first design did so at every change until F was fresh. With a set in every block, finality then never caught up.
Now one completed round whose estimate is no change block shows that the set had not ended, and clears the key for all later sets.

The two nodes of a pair may resume in different rounds, so that one passes while the other votes. The simulator showed that this could halt a chain whose estimate was of a future slot: each node told the other to wait (G3.1).
And a second reader saw that a client whose bug is to pass always would win every race, so a node now holds a pass back for 3T if it would vote itself.

Turning `auto_resume` off would need operators after every restart of over a third. Resuming only from recent logs halts the chain after a rolling outage.

**Cost.** Two new kinds of vote, which all nodes must count at once. Two more rounds after a restart of over a third; passes wait for no timer.
A faulty member can now hide a second prevote as a pass without being slashed, though never a precommit that finalizes.

**What has no fix.** A restored key may sign a pass where it has forgotten a vote, and counts among the f faulty members there. Its forgotten precommit may be in a justification that no running node holds.

**Test.** `OutageStoriesTest` restores such a machine, and restarts over a third with many sets waiting. `PassesTest` has the rules.
The simulator no longer excuses any second vote of a restored machine or signer. It and `checks/history` hold each pass to naming an estimate.

**A second reader** went through the proofs, and ran 867 networks of single nodes and 200 of pairs, in which most losses restored a whole machine, and traitors answered passes with votes and votes with passes. Nothing broke.
The simulator caught each of three planted bugs in its first run: passes that finalize, that name the candidate, and that always name F.

## In Ordo

Ordo holds passes under their own kinds, and counts each stage over both of its kinds (`consensus/poll.ts`). Marks, justifications and reports see only real votes.
A key that resumes passes for two rounds, and behind a signer the node wishes for passes and judges its partner's. The vectors in `restarts.jsonl` that name F2, F7 and S8.1 show it, and one of them restores a machine.
