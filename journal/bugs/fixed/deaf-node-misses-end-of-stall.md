# `deaf-node-misses-end-of-stall`: a pair's node with no peers held up a draft, and raised a false alarm

**Found by** a tester of the network, once in 43 random faults on real processes.

**How it showed.** The alarm said that Kestrel "finds that its time has not come" for Ordo's draft. Kestrel had no peers. The set had just changed, which was chance, and so were those words: the alarm gives only the last answer.

**Cause.** The spec's. The logs show one round that took Ordo's F up by six slots, and Kestrel's F standing still for 2.3 s more. A node with no peers learns how a round ended only when its partner wishes in the next, and that takes a new block.
By its own F the next draft was past the lease, so it said `better` (G13.1). The drafter was within its lease, and so sent no Backers. And the node asked for votes only if it held a heartbeat of a later round.
So the pair made no block until another author did, and after a slot and a quarter the signer took that for a disagreement.

**Fix.** A node that objects for the lease always asks for votes. That takes a condition out of the rule.

**Cost.** One Ask in each T while it objects.

**Test.** `PairStoriesTest.andNoSuchPairThenRaisesAnAlarm`, in which all four signers raised the alarm without the fix, and `PairClaimsTest.aNodeConsentsToADraftPastTheLeaseOnlyOnceMembersBackTheKey`. It was not staged again on real processes.
