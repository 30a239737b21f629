# `failover`: a validator that was cut off or frozen sealed the slots of its standby

**Found by** the review that listed the bugs of `eb5758e0`.

**How it showed.** A machine became unreachable, and its key was started on a standby with an empty disk. After the standby's wait of 32 slots, both sealed every slot of the key.
A frozen process did the same when it woke.

**Cause.** A voting key sealed alone for ever, since the confirmed clock runs on with the timer. And a key listened for a twin only once in a process's life.

**Fix.**

- A lease (S4): from 16 slots after F, a key seals only while more than f members' heartbeats agree. If they do, the standby has no quorum to rejoin with. Members beat from 12 slots on (S7.1).
- A key listens again (S6.2) after a Jump, or a gap of three slots in its timer. It also does when a stall ends with a change block that it did not vote for, since a node enters a new set's first round with no Jump.

**Cost.** A side with at most f members makes no blocks after 16 slots; it could finalize none. A long stall has a heartbeat a slot from every member. A key that has been away signs up to a slot later.
A node that wakes beside its standby gives the key up until it is restarted.

**Test.** `FailoverTest`, and `OutageStoriesTest` on whole networks. Three older tests sealed alone for over 16 slots, to test other limits; they now hear one more member, and expect what they did.

**A second reader** found that any peer could give the old process its lease back, by sending it a recent justification and no votes. It then made no Jump, and sealed without listening.
A key now also listens again when its lease comes back by a block that it did not vote for (`aJustificationAloneDoesNotLetAKeySealBeforeItHasListened`).

## A short cut

After a cut of under 16 slots, the missed rounds could reach the old process one by one. It left each with no Jump, and voted beside a standby that had rejoined meanwhile.
Listening again whenever F moves after a stall was tried first. It delays votes after every stall, and misses both a cut of two slots and a round that ends before F moves.

**Fix,** in two halves that meet.

- A key with an untrusted log stays silent, and so beats, for `NEAR` + 2 slots after its anchor (S5). An old process that is in touch in that time answers, and the standby gives way.
- One that is not has been in its round for over `STALL`, and that round's blocks are as old. A round that **ends late** so makes a key listen again (S6.2), unless t members' heartbeats have just given that round.
  They have in every restart of many, and in every long stall.

**Cost.** A key that has lost its log votes and seals four slots later. A restart with an intact log takes no longer. A round of three slots or more, with no heartbeats, delays the next by up to a slot and a third.
On a machine so slow that every round is that long, each pays this.

**Tests.** In `FailoverTest`, `aKeyThatIsGivenTheRoundsThatItMissedInOrderListensBeforeItVotes` and the four after it. `OutageStoriesTest` ends a cut after each of 1 to 12 slots.
Three tests of a lost log now let the wait pass. Two that end a round late, to test other rules, first hear a quorum's heartbeats.

Testers found more holes, all mended: [`failover-heals-in-a-stall`](../fixed/failover-heals-in-a-stall.md), [`failback-seals-twice`](../fixed/failback-seals-twice.md), [`failback-votes-twice`](../fixed/failback-votes-twice.md), [`flapping-failover-seals-twice`](../fixed/flapping-failover-seals-twice.md), [`cut-at-handover-seals-twice`](../fixed/cut-at-handover-seals-twice.md) and [`lease-kept-by-a-full-node`](../fixed/lease-kept-by-a-full-node.md).

## What is left

[Terms](../../decisions/signing/terms.md) have since closed all of these but the second, whose test in `FailoverTest` is still expected to fail, and a copied log in a stall, which they narrow.

- **A suspended machine wakes with its wall clock still behind,** just as its standby is cut off. If it has missed under 16 blocks in the 32 slots or more that the standby waited, it takes the chain for one that is led, and does not yield. Going by the block's slot alone was tried, and stopped the keys of a chain that really was led ([more](../fixed/suspended-failback-seals-twice.md)).
- **Faulty members beat for the old process while they vote with the standby.** It then hears just what the smaller side of an honest split hears, and such a side must seal (`aSideWithMoreThanAThirdGoesOnSealing`).
  We tried ending every lease after 96 slots, with a lost log waiting for 112. It broke no promise in 500 simulated runs of lost logs and crashes, but by reading it does not close this.
  Faulty members that are the old process's only peers can show it each finalized block, and hide the standby. It then sees a healthy network, where it must seal. And a chain would stop for up to 112 slots once all its members had lost their logs in turn. So we did not keep it.
- **A faulty member that is the old process's only peer gives it old rounds one by one,** without the standby's votes. The key votes in each, so it never misses one, and the standby had voted there.
  We built a rule by which a pass is no excuse once F is 16 slots old, and the test still failed. Voting only where a quorum has lately been heard would close it, but finality would then need clocks that agree, and heartbeats in every slow round.
- **A standby starts from a copy of both log and mirror,** or a replaced process is restarted while its standby is cut off. Narrowed: the key now waits out a lease if the chain has a seal that its log lacks (S4.1), which costs an ordinary restart nothing. And it seals nothing in its first six slots if it rejoins (S4).
  A key that has begun to yield [goes on doing so](../fixed/restart-forgets-to-yield.md) after a restart, unless its log holds a slot far ahead of the chain, from a time when a quorum's clocks were fast (`aKeyWhoseLogHoldsSuchASlotGoesOnWaitingIfItIsRestarted`).
  What remains besides is a log that has every seal on the chain, and whose key has not been passed over since its last. Such a node sees just what a restarted one sees, so any cure makes every restarted key wait out the lease. After a restart of all, that stops the chain for 16 slots.
  We tried making only a key that rejoins (S5) wait so long, which broke no promise in 300 simulated runs of crashes and wrong clocks. By reading, it still lets the copy seal in a stall, and a rolling restart within 16 slots leaves no author, so we did not keep it. Deleting the copy's `data/signing` avoids the bug.

A key listens once each time that it comes back. If it is cut off again for just those 2T, it is a twin that cannot hear the other.

**A later tester** got a second seal on real processes by a failback to a machine that had been suspended: see [`suspended-failback-seals-twice`](../fixed/suspended-failback-seals-twice.md). A freeze with running clocks gave none in two runs.

**A later tester** started a replaced process with its own log, just as its standby was cut off and before that had a seal on the chain. Both clients sealed twice, as [listed above](#what-is-left). A second restart gave [`restart-forgets-to-yield`](../fixed/restart-forgets-to-yield.md), which is mended.

## In Ordo

Ordo had the same rules, and follows the new ones: the lease, `RENEW`, and listening again after a jump, a missed change of set or a frozen process.
A key that must listen again while it waits for the disk lets that vote go unsigned. The vectors in `restarts.jsonl` that name S4, S6.2 and S7.1 show the rules, and `ordo/test/clock.test.ts` freezes a process.

Older vectors kept a key from voting by giving it a floor of round 9. Such a key is now ahead, and seals nothing, so they give it a floor of round 1.

A second reader took each line of S4 out of Ordo in turn. The vectors noticed all but two. That for an untrusted log is checked again before a seal is let out, and the other, for a silent key that has listened, now has a vector.

Ordo also listens again when a round ends late (S6.2), and a key with an untrusted log waits for `STANDBY` (S5). Each condition has a script in `restarts.jsonl`, which fails when that condition is taken out.
Seven older scripts had an untrusted key rejoin at once. Six now wait for `STANDBY`, and one has a trusted log instead.

After that wait a key has already listened, so in a pair it could wish a vote before its node had sent Rejoined, which G8 wants at once. "a key with an untrusted log rejoins…" in `ordo/test/pairing.test.ts` then failed in three runs of five. Rejoined now comes first.

**A later tester** still got a second seal on real processes of both clients, with no liar: when the old process's link came back during a stall, heartbeats renewed its lease before it had fetched a block (2 of 7 runs with slow links), and when the links were switched back, it sealed within the cut-off standby's lease (3 of 3, one with a pair). Two plain heals, and five short cuts or freezes as a standby started, gave none.

**A later tester** cut off or froze a real Ordo six times beside a standby with an empty disk, and let it back 1 to 45 slots after the standby had started. Their signing histories had no conflicting votes and no slot in common; once, after 4 slots, both gave the key up.
