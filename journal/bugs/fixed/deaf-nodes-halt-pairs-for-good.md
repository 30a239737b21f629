# `deaf-nodes-halt-pairs-for-good`: a stall of pairs outlasts its cause

**Found by** a tester of [the mend that holds drafts to the lease](lying-node-skips-lease.md), at `0c0c1de4`, on real nodes. Rank 2.

**How it showed.** Every validator was a pair, and one client's nodes had no peers. The other's were cut from each other for 20 s. A minute after the heal there was still no block, in 3 of 3 runs. With the peerless nodes at `5d4a5efb`, finality was back in 5 s. Giving them peers ends it.

**Cause,** by reading. A node with no peers holds no other member's heartbeat, so it answers `better` to every draft past the lease (G13.1). That is no lateness (G10), so it stays present. Only a new block could renew the lease.

**Fix.** What a node lacks, its partner shows it, as with blocks and votes. Before a draft past the lease, the drafter sends its heartbeats through the signer, in the new message Backers (G13.1). The other node checks their signatures, and judges as before.

| Other cure, by argument | Why not |
|---|---|
| Count `better` as lateness, so that the deaf node becomes absent | In a cut, the sound node would be passed over just when its partner seals past the lease |
| Have the signer count the backers | It has no chain, so it cannot tell which are informed (S4) |

**Cost.** A new message, which goes only where both sides have said that they know it. So the stall remains until all three processes are upgraded. In a stall, a draft brings up to three heartbeats of each member with it.

**Test.** `PairStoriesTest.aStallEndsThoughOneNodeOfEachPairHasNoPeers`, and `ClaimDeskTest.backersGoOnlyToAPartnerThatKnowsThemAndOnlySoOften`.
