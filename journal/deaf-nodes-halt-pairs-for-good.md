# `deaf-nodes-halt-pairs-for-good`: a stall of pairs outlasts its cause (open)

**Found by** a tester of [the mend that holds drafts to the lease](lying-node-skips-lease.md), at `0c0c1de4`, on real nodes. Rank 2.

**How it showed.** Every validator was a pair, and one client's nodes had no peers. The other's were cut from each other for 20 s. A minute after the heal there was still no block, in 3 of 3 runs. With the peerless nodes at `5d4a5efb`, finality was back in 5 s. Giving them peers ends it.

**Cause,** by reading. A node with no peers holds no other member's heartbeat, so it answers `better` to every draft past the lease (G13.1). That is no lateness (G10), so it stays present. Only a new block could renew the lease.

**Why the mend stays.** What it closed was a second signature. No cure has been tried for this.
