# `lying-node-skips-lease`: one faulty node could make a pair seal a standby's slot

**Found by** the review that listed the bugs of `5d4a5efb`, by reading.

**How it showed.** There were two ways. A node could say that a far claim had admitted it, which hid the standby's claim from its partner, so the log kept its trust. And in a pair that was cut off, it could draft past the lease, and its partner consented.

**Cause.** The spec's. Terms gave each node its partner's word, and a consent did not check S4.

**Fix.** A node's term is now its own or the log's (G13.2). So the sound node reports the standby, and the signer's own floors then outlast the lease. A node also consents to no draft past the lease unless it hears the backers itself (G13.1).

**Cost.** In a stall of over six slots, a pair with a node that hears no heartbeats makes no blocks. Its votes go on.

**Test.** `ClaimDeskTest.norHideAStandbyFromItsPartner`, and `PairClaimsTest.aNodeConsentsToADraftPastTheLeaseOnlyOnceMembersBackTheKey`.
