# `pair-back-through-a-full-node`: a restarted pair that first heard a full node sealed its standby's slots

**Found by** a tester of the fix of [`restarted-pair-seals-twice`](restarted-pair-seals-twice.md), in three of three runs on real processes.

**How it showed.** A pair had restarted in a failover. Its link to a full node came back three slots before its link to the validators, and it sealed slots that its standby sealed too.

**Cause.** The signer judged a key only when an old F rose (G8.3). A justification made F recent while the round stayed old. So nobody was left behind then, and when the round leapt, F was no longer old.

**Fix.** The signer also judges when the round moves: by 2 rounds if F was old at its last move, and otherwise by 16. The same case then gave no second seal, with both nodes restarted or with the signer (one run each).

**Cost.** A pair whose round leaps so far leaves its slots to backups for 20 more, even if its F kept up. So do keys that are not yet members, after a `history skip` that ends a stall of under 16 slots.

**Tests.** `PairSignerTest.aKeyWaitsTooIfAJustificationMadeFRecentBeforeTheRoundMoved` and the two after it.

**A later tester** ran that case again on real processes, with both nodes restarted and with the signer, and saw no second seal (one run each). The same tester found [`fail-over-signer-never-waits`](fail-over-signer-never-waits.md) and [`lagging-node-consents`](lagging-node-consents.md).
