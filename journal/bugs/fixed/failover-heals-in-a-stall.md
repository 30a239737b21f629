# `failover-heals-in-a-stall`: a replaced process sealed its standby's slot when its link came back in a stall

Found by a tester of the fix of [`failover`](../open/failover.md), on real nodes of both clients, all honest.

**How it showed.** A validator was cut off, and its key went to an empty standby. The old machine's link came back while finality was stalled, so all members were beating.
Within a second it sealed the current slot on its old fork, as the standby had on the chain. That happened in 2 of 7 runs with 60 to 120 ms of delay.

**Cause.** The spec's. Any heartbeats that agreed on the time gave the lease (S4) back, even those of members that were scores of rounds further on. They arrive before the blocks that would make the key listen again.
With four members, one heartbeat beside its own was enough.

**Fix.** Only a member that **backs** the key counts: its position is not past the node's, and its standing is not `untrusted`, so it has voted no further. If more than f do, no quorum has gone on with a standby.
The line now also comes before the one that lets t heartbeats allow a seal. It holds only for voting keys, so no restart waits for it. A key that is yet to join the set goes by sets, since the members may have skipped without it (S12).

We did not make a key listen again whenever its lease comes back, which would delay the healing of every long split. Catching up makes it listen, or wait ([`failback-seals-twice`](failback-seals-twice.md)).

**Cost.** From 16 slots after F, a voting key that is a round behind most others seals nothing until it has caught up. Nor does one whose side has at most f members with trusted logs.
A member that keeps running while the others skip seals nothing until it has followed them, or is restarted.

**Test.** In `FailoverTest`, `membersThatHaveGoneOnWithoutItDoNotGiveTheLeaseBack` and the one after it. The vectors in `restarts.jsonl` that name S4 hold both clients to the rule, which Ordo has in `consensus/lease.ts`.

**A later tester** healed the link in a stall again, once with each client as the old process, and saw no second seal, though two runs say little of a race.
Ten runs on real nodes, of some 3,000 slots in all, had rolling cuts and pauses, splits, wrong clocks and changes of set: each recovered, and blocks stopped for over five slots only while no quorum was running and connected.
