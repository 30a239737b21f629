# `restored-folder-forgets-handover`: a restored key cannot repeat the precommit that ended its last set (open)

**Found by** a tester of the core, at `2e2721c6`, on real processes, in 2 of 2 runs that hit the handover.

**How it shows.** Of four members, one is down. Another alone finalizes a change block, votes in the next set, and is cut off. Its data folder is then restored to just before, beside its intact mirror.
The three are a quorum of both sets, but nothing is finalized or authored until the fourth is back. No command ends it.

**Cause.** The spec's. A vote in the next set raises the floor, so the log and the mirror forget the precommit (S3). The block's justification was only in the chain and in the saved rounds, which went back with the folder.
The key is ahead (S1), so it can neither repeat that vote, nor pass, nor back anyone.

**Why it is left.** It was found too late for a change to what is stored to be tested, and none was tried.
Letting the key vote again below its floor would be a second signature. One cure keeps each key's last precommit of a set in its log and mirror, which changes their format, and the history file's, in both clients. Another writes that justification beside the mirror.

**Test.** `TakeoverTest.aKeyThatIsRestoredAfterItVotedInTheNextSetStillEndsTheLast` is expected to fail.
