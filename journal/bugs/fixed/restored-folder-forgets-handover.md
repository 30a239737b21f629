# `restored-folder-forgets-handover`: a restored key cannot repeat the precommit that ended its last set

**Found by** a tester of the core, at `2e2721c6`, on real processes, in 2 of 2 runs that hit the handover.

**How it shows.** Of four members, one is down. Another alone finalizes a change block, votes in the next set, and is cut off. Its data folder is then restored to just before, beside its intact mirror.
The three are a quorum of both sets, but nothing is finalized or authored until the fourth is back. No command ends it.

**Cause.** The spec's. A vote in the next set raises the floor, so the log and the mirror forget the precommit (S3). The block's justification was only in the chain and in the saved rounds, which went back with the folder.
The key is ahead (S1), so it can neither repeat that vote, nor pass, nor back anyone.

**Fix.** A vote of round 1 raises the floor only to the start of the *last* set (S3). The log and the mirror then keep the votes that ended that set, and a restored node repeats them like any others (S3.2). No format changes, since a log could always hold votes of two sets. A vote of round 2 drops them: a quorum of the new set has then finalized the block.

| Other cure, by argument | Why not |
|---|---|
| Let the key vote again below its floor | That is a second signature |
| Keep each key's last precommit of a set in a field of its own | It changes the log, the mirror and the history file in both clients, for the same effect |
| Write the justification beside the mirror | A new file in both clients. It would also cover the case below |

**What is left.** If the key's own precommit was not among those that finalized the block, it has nothing to repeat. The others that precommitted it still have their votes, so the chain goes on once they run.

**Test.** `TakeoverTest.aKeyThatIsRestoredAfterItVotedInTheNextSetStillEndsTheLast`, which was an expected failure. No script can show it, since a script's restart keeps the saved justification unless it replaces the log too.
