# `far-peers-close-the-window`: Kestrel catches up slowly over a long link

**Found by** a tester of records, at `4ade88f4`. With a round trip of 1.4 s, a Kestrel took 17 s to catch up where an Ordo took 4.

**Cause.** [The window of bodies](slow-link-never-catches-up.md) grew only with answers that took under two timeouts, and closed with those that took four. That is 0.4 and 0.8 s on the fast preset. So a far peer on an idle link gave two to four blocks for each round trip.

**Fix.** An answer is judged by what it took beyond the least ping on that connection, up to 2 s. The last three pings would not do, since they wait in the same queue as the bodies. A node that rests now pings a new peer too, once.

**Test.** `NearPeersTest.aFarPeerIsNotTakenForAFullLink` fetches 60 bodies in nine round trips, and has not done so after 30 with the allowance set to 0.
Its first form demanded six, and passed without the fix: its node let blocks wait to be executed, and so had timeouts five times as long. A real node that is busy with its imports gains as little from the fix.
The cause was found by reading, and the tester's case was not run again.

**Cost.** A peer that answers every ping late can have its own slow answers count as quick. Others' slow answers still halve the window. A peer of 0.2.0 takes no pings, and is judged as before.
