# `skip-leaves-term-above-chain`: after final blocks are given up, a failover signs twice (open)

**Found by** a tester of recovery, on both clients.

**How it showed.** Every node restored a backup of its chain, and ran `history skip --give-up-above`. One key had restarted since that backup. Before the new chain was as high as that restart, the key failed over to an empty standby, and the old process woke in a split. Both voted: three slots had two seals, and one round two votes, in 3 runs of 3. Past that height the old process gave way.

**Cause.** The spec's. Claims are ordered by a block's number, and a term never falls (S13). The skip leaves the term above the chain, so the standby's claim is lower, and fences nothing. Such a key also draws no claim of its own, and one that missed the resumption stayed silent.

**By reading,** `history trust` can raise a term to the tip of a fork that then loses, with the same effect.

**A cure to try.** Let a skip lower the term to F, if every process with that log is known to be gone. Or count any other run's claim as foreign while the term's base is above the block that holds it, which covers `history trust` too.
