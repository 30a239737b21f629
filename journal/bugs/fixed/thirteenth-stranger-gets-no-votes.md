# `thirteenth-stranger-gets-no-votes`

**Found by** a tester of the network, by reading, at `5d4a5efb`.

**Cause.** A Kestrel sent votes and heartbeats to its first twelve strangers, and nothing to the rest. One of those that had no other route stalled for 5U at a time.

**Fix.** Every follower is shown the votes, and gets the heartbeats. Only pushing others' votes keeps its limit. The rest ask with WantVotes, which their budget pays for.

**Cost.** They have votes about T later. In a stall, heartbeats go to as many strangers as the node has places for.

**Test.** `PeersTest.aThirteenthStrangerIsShownVotesAndGetsThoseThatItAsksFor`.
