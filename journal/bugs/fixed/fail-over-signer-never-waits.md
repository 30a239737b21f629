# `fail-over-signer-never-waits`: in fail-over, a node that stayed cut off hid its partner's return

**Found by** a tester of the fix of [`pair-back-through-a-full-node`](pair-back-through-a-full-node.md), in two of two runs on real processes.

**How it showed.** Two Kestrels shared a signer with `signer.fail_over`, and restarted while a standby had their key. Only one node got its links back, and the key sealed the standby's slots.

**Cause.** The signer went by the other node's old F, and so judged nothing, but signed the first one's drafts.

**Fix.** In fail-over it goes by the higher claims (G8.3).

**Cost.** The word of either node can now make the key leave its slots to backups for 20. Either node's word was already trusted there.

**Test.** `PairSignerTest.failingOverAKeyWaitsThoughOnlyOneNodeIsBack`.

**A later tester** saw no second seal in three runs on real processes after the fix: with both nodes restarted, with one, and with the signer.

Another tester reran the case on real processes, restarting both nodes and then the signer. No slot was sealed twice, and the key sealed again within 30 slots. No node was made to lie. By reading, one false position far ahead would blind this rule until the signer restarts; fail-over trusts each node.
