# `restarted-pair-seals-twice`: a pair that had restarted in a failover sealed its standby's slots

**Found by** a tester of the fix of [`failback-stops-a-pair`](failback-stops-a-pair.md), on real processes.

**How it showed.** A pair was cut off, and a standby took over. One node of the pair, or its signer, restarted meanwhile. The standby was cut off, the pair came back four slots later, and both sealed one slot.

**Cause.** The spec's. A restart makes a key silent, and a silent key is never passed over (S4.1). A partner that yields still consents to a draft.
A single node that restarts yields once it sees the standby's seal on the chain, but a pair's node has no whole log to compare that with.

**Fix.** In the signer alone (G8.3). When an old F rises, and the rounds have gone on without a key, it raises that key's slot floor to 20 slots from then. The floor is in the log, so no restart forgets it.

**Cost.** A pair that was down or behind for 16 slots, while the others finalized, leaves its slots to backups for 20 more, even if it has no standby. It votes as soon as before.
If the signer's clock is 16 to 36 slots fast, a key that has just been seated may wait for up to 36.

**Tests.** `PairSignerTest.aKeyThatTheChainWentOnWithoutSealsNothingInAStandbysLease` and those after it.

**A later tester** saw a second seal in five of five runs on real processes before the fix, and in none of three after it. Three more variants, with the signer killed or frozen and with links that flapped, gave none either.

## What is left

The signer cannot see in which round a set ended. So a restarted pair that comes back in the first two rounds of the next set looks as if it had helped to end a stall, and does not wait.
If the signer itself starts only after the nodes have caught up, that goes for the first 16 rounds. `aKeyThatComesBackJustAsASetTakesOverWaitsToo` is expected to fail.

Making every key wait there could leave a new set with no author for 20 slots. What is left to try is to ask a node for the votes that ended the set, as G12 does, and compare their round with the log's.

The rule also rests on the signer's wall clock. A single node that restarts is safe only if the standby has a seal on the chain, as [`failover`](failover.md#what-is-left) says.
