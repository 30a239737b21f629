# `failover`: a validator that was cut off or frozen sealed the slots of its standby

**How it showed.** A machine became unreachable, and its key was started on a standby with an empty disk. After the standby's wait of 32 slots, both sealed every slot of the key.
A frozen process did the same when it woke.

**Cause.** A voting key sealed alone for ever, since the confirmed clock runs on with the timer. And a key listened for a twin only once in a process's life.

**Fix.**

- A lease (S4): from 16 slots after F, a key seals only while more than f members' heartbeats agree. If they do, the standby has no quorum to rejoin with. Members beat from 12 slots on (S7.1).
- A key listens again (S6.2) after a Jump, or a gap of three slots in its timer. It also does when a stall ends with a change block that it did not vote for, since a node enters a new set's first round with no Jump.

**Cost.** A side with at most f members makes no blocks after 16 slots; it could finalize none. A long stall has a heartbeat a slot from every member. A key that has been away signs up to a slot later.
A node that wakes beside its standby gives the key up until it is restarted.

**What is left.** Faulty members can beat for the old process while they vote with the standby. And a standby that starts from a copy of both log and mirror does not wait for the lease to end.

**Test.** `FailoverTest`, and `OutageStoriesTest` on whole networks. Three older tests sealed alone for over 16 slots, to test other limits; they now hear one more member, and expect what they did.

**A second reader** found that any peer could give the old process its lease back, by sending it a recent justification and no votes. It then made no Jump, and sealed without listening.
A key now also listens again when its lease comes back by a block that it did not vote for (`aJustificationAloneDoesNotLetAKeySealBeforeItHasListened`).

**Still open.** After a cut of under 16 slots, the missed rounds may reach the old process one by one. It then leaves each with no Jump, and votes beside a standby that has rejoined meanwhile.
Listening again whenever F moves after a stall closes that in a trial. But three older tests that expect a vote at once then fail, and it needs both clients and new vectors, so it is not in yet.
`aKeyThatIsGivenTheRoundsThatItMissedInOrderListensBeforeItVotes` is expected to fail.

## In Ordo

Ordo had the same rules, and follows the new ones: the lease, `RENEW`, and listening again after a jump, a missed change of set or a frozen process.
A key that must listen again while it waits for the disk lets that vote go unsigned. The vectors in `restarts.jsonl` that name S4, S6.2 and S7.1 show the rules, and `ordo/test/clock.test.ts` freezes a process.

Older vectors kept a key from voting by giving it a floor of round 9. Such a key is now ahead, and seals nothing, so they give it a floor of round 1.

A second reader took each line of S4 out of Ordo in turn. The vectors noticed all but two. That for an untrusted log is checked again before a seal is let out, and the other, for a silent key that has listened, now has a vector.

Ordo also listens again when a round ends late (S6.2), and a key with an untrusted log waits for `STANDBY` (S5). Each condition has a script in `restarts.jsonl`, which fails when that condition is taken out.
Seven older scripts had an untrusted key rejoin at once. Six now wait for `STANDBY`, and one has a trusted log instead.
