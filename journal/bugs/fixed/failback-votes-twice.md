# `failback-votes-twice`: switching back from a standby cast two votes in one round

**Found by** the simulator, in the test that was written for [`failback-seals-twice`](failback-seals-twice.md).

**How it showed.** The standby was cut off, and two slots later the old process, still running, was joined again. It signed a second prevote for one round.

**Cause.** The spec's. The others were still in the round in which the standby had last voted. The old process listened, heard nobody, and voted there. In a stall, no gap is long enough.

**Fix.** A process that is cut off gets at most one round past the others. So a key that finds that a round has ended without it, after three slots away, **passes** in the next two, as after a restart (S4.1, S8.1).
While the others finalize without it, it goes on passing for four slots, so that the other process has been away for long enough to do the same. If they need it, F stands still and it votes after the two rounds.
A standby passes in its first two rounds too, since it may be cut off before the old process has been away for three slots.

**Cost.** Such a key votes up to six slots later, or two rounds later if it is needed. So does a new member whose change block took three slots to become final, unless it had heard a quorum's heartbeats.
A pass beside the other process's vote is no offence, but the key counts among the f faulty members in that round. The simulator allows it only in the stories with a standby.

**What is left.** A liar that is the old process's only peer can lead it through old rounds: see [`failover`](../open/failover.md#what-is-left).

**Tests.** `norOneThatIsBackInTheRoundInWhichItsStandbyWasCutOff` and the two after it in `OutageStoriesTest`, `GivingWayTest`, and the vectors that name S4.1.

**A later tester** cut off, froze or wiped a real node, then stopped another so that its key was needed, and restarted, froze or split the rest. Finality was back within 11 slots of the nodes' return each time, and no key voted twice.
With passing taken out, the story with a gap of two slots fails.
