# `lost-chain-signs-and-accepts`: a node with an old or empty chain acted on it

**Found by** the review that listed the bugs of `eb5758e0`.

## Sealing

Several validators that restarted without their chains sealed blocks on genesis, far below what they had finalized. A quorum's heartbeats let any trusted key seal (S4), and no line asked where its node was.
Now a key seals nothing while its log's floor or last vote is past its node's position. Such a key cannot vote, and no new block would move its node there, so this costs nothing.
The test is `ComingBackTest.aKeyThatIsAheadOfItsNodeSealsNothing`.
A second reader looked for a key that stays ahead for ever while a quorum needs it, and found none with at most f members faulty, by reading and in simulated restarts with old and lost chains.

That was not enough. The check of the promises saw Kestrels seal below what they had finalized, while others sent heartbeats, in 4 of 21 returns on a crowded machine: with an empty chain, an old data folder, an old machine, and after a change of client.
Headers are enough to follow the rounds, so a node that is still executing old blocks can be back in its key's round. And a key whose log is as old as its chain was never ahead.
S4 now has two more lines, in both clients. Until a node is caught up, it seals nothing while the last round's estimate is not valid, or while over f members' heartbeats are all past its position.

Neither stops a key that a restart needs: under the first it could sign no vote, and under the second it could not resume. f liars are too few for the second.
The cost is that a restarted network whose estimate is lost or rejected everywhere makes no blocks until `history skip`. It could finalize none before either.
The tests are `aKeyThatIsBackInItsRoundSealsNothingBelowWhatItHadFinalized` and the five after it, and scripts in `restarts.jsonl`.

**What is open.** A node goes by what it can see. If it has lost its chain and all record of it, and those that it hears are as far behind or lie, it can still seal an orphan. It then sees just what it would if all had restarted there, when it must seal. The simulator does not check this promise.
`ComingBackTest.norDoesOneThatHasLostAllRecordAndHearsOnlyMembersAsFarBehind` is expected to fail. No fix is possible but a record that is kept off the machine, such as a mirror on another volume.

**Above a change block** the two lines at first did not apply, since they could halt a skip (see "In Ordo"). So a restored machine whose old head was there sealed an orphan.
Now they apply there too, until finality has stood still for 16 slots. And a third line always applies: no seal while over f members' heartbeats are all of later sets. A node that had finalized past the change block hears those, and a skip makes none.

The cost is that the first block after such a skip can take 16 slots. The tests are `aRestoredMachineSealsNothingOnAChangeBlockThatItHadFinalizedPast` and `butNeverWhileMoreThanAThirdAreInALaterSet`.
The test of the skip gave its node the very same inputs as the first of those, and expected a seal. It now lets 16 slots pass first.

## Accepting, in Kestrel

A node with an old chain accepted a payment whose nonce it had finalized, and said `inBlock`. R3 let a node accept before it was caught up, if its head was recent, and its own block on genesis passed for that.
Now every submission gets 4001 until the node is caught up. The pool follows the chain from behind, so it is also brought up to F before it judges a client's transaction.

That costs wallets a slot or two after a restart, and a node that restarts in a stall accepts nothing until the stall ends. It still offers what it had kept.
The tests are `NetworkedNodesTest.aRestartedNodeNeitherAcceptsNorRefusesUntilItIsCaughtUp` and `aPoolThatIsBehindFinalityCatchesUpBeforeItJudgesAClientsTransaction`.
A second reader read this half, and found no way round it.

**A later tester** ran six storms of kills, pauses, cuts and old or empty chains on real processes of both clients, and finality came back each time. Those runs did not look for seals below a finalized block, and had no change of set.

## In Ordo

A second reader compared Ordo with S4's two lines as they first stood, for any node that is not caught up, and found no difference. They also looked, by reading alone, for a mass restart that the lines halt, with f liars, wrong clocks, a signer or a waiting change of set.
They found one. The members skip (S12) while the head is above a change block, and none of them is in the set that it announces. The authors (B2) were then all behind the members, so those that had restarted sealed nothing, and nobody resumed.
So both lines were lifted while the head is at or above a waiting change block, at first at once, and now after 16 slots.
Ordo has that condition, written from the text. Its tests are two scripts in `restarts.jsonl`, "nor do any after LEASE, while its head is a change block" and "or is above one". Both fail without it.

Those two scripts now wait for `LEASE`, and show that nothing is sealed a millisecond sooner. A third shows the line for later sets.
