# `starved-node-falls-behind`: votes took the time that importing needed

**Found by** [the four large runs](../../decisions/speed/whole-network.md), at `49f8d6f2`.

**How it showed.** In a staging like `fast/starved.toml`, five validators share a core among 600 keys. When the chain was at block 221, the Kestrels were up to 86 s behind, and still falling.
One had spent 0.4 s of its first 14 on importing. The checker passed that run, since each node finalized something now and then.

**Cause.** A node that was behind went on wanting and checking every vote. Three things kept it there:

- It finalized round after round from old votes. Each step put off its request for a justification, so it never skipped ahead.
- That justification would have been checked behind all the votes.
- Each block's verdict waited behind all peers' messages before the next block could begin.

**Fix.** A node with proof that a quorum is over 2U ahead of it rests until it has caught up (N13). It asks at once for the justification of a peer that claims to be so far ahead, checks that on a thread of its own, and handles its own work's events first.

We judge by signatures, and not by the head's age, or a node with a fast clock would never vote. A reader of the spec found two holes in our first text: a resting key hears no twin, and a justification may name a block that was given up. N13 now covers both.

| The starved Kestrels, one run each | Longest wait for finality |
|---|---|
| Before | 86 s, and growing |
| After | 14 s |
| After, in two runs that also [slowed clients](load-jump-never-recovers.md) | 23 and 29 s |

The starved Ordo still fell behind in all three of those runs. It still does where importing alone is slower than the chain ([for those who work on Ordo](../../decisions/ordo/ordo-votes.md#a-slow-host)).

**Cost.** Such a node votes only in turns. A key that restarts some blocks behind begins its waits of 2T only once it has imported them. That was not timed: `start-to-voting.toml` would show it.

**`starved-node-votes-in-turns`** is that cost, and is left. A key may prevote only once it has checked a quorum's votes of the round before, and precommit only after a quorum's prevotes. A node with no time for that could vote only on others' word.
A round that needs its key waits for it, so it is then in no arrears. The expected failure is `VoterTest.aKeyVotesThoughItsNodeIsInArrears`.

**`kestrel-validators-never-vote`.** We did not have that run's record. A node that is 80 s behind votes only in rounds that its peers have dropped, which would explain it, but that is a guess.
It has not shown since the fix. `fast/starved.toml` passed at `e5d923ff`, with the check that keys vote.

**The large scenarios** have versions for one machine, in `lab/scenarios/many`. Both passed at `c66272a4`, with one seed each. They have 600 keys, but only 21 and 40 processes.

**Tests.** `ArrearsTest`, `TwinsTest.timeSpentRestingInArrearsDoesNotCountAsListening` and `EventLoopTest.theNodesOwnWorkOvertakesWhatPeersHaveCaused`.
