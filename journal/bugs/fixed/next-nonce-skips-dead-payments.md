# `next-nonce-skips-dead-payments`: Kestrel counted payments that a reorg had killed

**Found by** a tester of the wallets' libraries.

**How it showed.** The tester sent three payments whose era began at a block that then lost. The next nonces were 0, 3 and 4, so two new payments waited behind a gap until they expired.

**Cause.** Only the first of a run was validated again. The rest were taken to be behind a gap, and so counted, and kept rivals out.

**Fix.** After a reorg or an upgrade, a kept transaction that is not pooled is validated again before it counts in a next nonce, or outbids a rival.

**Cost.** One validation for each such transaction after each reorg, if its sender asks. A transaction that is outbid is validated twice.

**Test.** `KeptTest.theNextNonceCountsNoneOfARunThatAReorgHasKilled` and `noneOfARunThatAReorgHasKilledKeepsARivalOut`.

**A later tester** found a real Ordo right when the first of a run is dead, but not when a live one waits ahead of it: it counted the dead one, and answered its replacement with 1014, in three runs of three. Kestrel was right in both.

**A later tester** ran the first script again on real nodes, with a keeper beside each node that is cut off. Both clients gave the nonces 0, 1 and 2, and all three payments were finalized.
