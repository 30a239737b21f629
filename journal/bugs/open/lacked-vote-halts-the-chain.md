# `lacked-vote-halts-the-chain`: machines that are restored to before their last votes wait for an operator (open)

**Found by** a tester of [terms](../../decisions/signing/terms.md), in 2 of 2 runs with two keys of four.

**Why no cure is safe.** The node meets a vote of its key that neither log nor mirror has. In one world it cast that vote itself, and was restored. In the other, a copy of the machine cast it, and goes on voting where this node does not hear it.
The node has the same disks and messages in both. If it voted in the first, it would vote beside its twin in the second.

`/health` names the way out, which is `history trust`.

**Test.** `TakeoverTest.aKeyWhoseLogLacksAVoteThatPeersHoldComesBackInAStall` is expected to fail.
