# `cut-at-handover-seals-twice`: a cut during a change of set left a lease that never ended

**Found by** a tester of failovers, on real nodes of both clients, all honest.

**How it showed.** A site with two of four members, one of them leaving, was cut off after it had precommitted a change block, and before it saw that final. The new set went on, and the other key was started on an empty standby. Both processes sealed all its slots.

**Cause.** The spec's. More than f members keep up a lease (S4), since the rest are no quorum. But the rest can be a quorum of the next set.

**Fix.** If a change block is final anywhere, one of those members precommitted it, so it is the ghost or the last estimate on their side. While it is, the lease takes t members. With t, that side finalizes it too.

**Cost.** A side without a quorum that is cut off at just that moment makes no blocks after 16 slots.

**Test.** `GivingWayTest.aSideThatHasPrecommittedAChangeBlockKeepsNoLeaseWithoutAQuorum`, and two vectors in `restarts.jsonl`.

**A later tester** repeated the cut on real nodes, once with each client. No slot was sealed twice in the 65 slots after the standby had rejoined.
