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

## At a change of set

The signer could not see in which round a set had ended. So a restarted pair that came back in the first rounds of the next set looked as if it had helped to end a stall, and did not wait.

**Fix.** The signer asks its nodes for the votes that ended the set, as G12 does, and counts those rounds too. Until it knows, it holds back that key's seals. It holds back its votes too, since a restart after such a vote would forget the question.
Making every key wait there would have been simpler, but could leave a new set with no author after every long stall.

**Cost.** One exchange with the nodes, only after F has been old or the signer has started in the next set. If no node can show those votes, as after a `join`, the key votes two slots late, and leaves its slots to backups for 20 more.
A key that is new in the set waits those 20 too, if the old set took over two rounds to get out of its stall. A new set of such keys alone then has no author for that long.

**Tests.** `PairSignerTest.aKeyThatComesBackJustAsASetTakesOverWaitsToo` and the three after it.
On real processes, a pair whose nodes and signer had all restarted came back in round 4 of the next set, and sealed none of its standby's slots (one run; we made no run without the fix).

**A later tester** brought a restarted pair back in round 1 of a new set six times on real processes. Five runs sealed nothing twice. One, on a starved machine, sealed three slots twice before both nodes had reached that set, and its cause is not known.
A pair that held every key finalized again after each of eight restarts at a change of set. No node was made to lie.

## Back through a full node

**Found by** a tester of the fix above, in three of three runs on real processes. The pair's link to a full node came back three slots before its link to the validators.
A justification made F recent while the round stayed old. So nobody was left behind then, and when the round leapt, F was no longer old.

**Fix.** The signer also judges when the round moves: by 2 rounds if F was old at its last move, and otherwise by 16. The same case then gave no second seal, with both nodes restarted or with the signer (one run each).

**Cost.** A pair whose round leaps so far leaves its slots to backups for 20 more, even if its F kept up. So do keys that are not yet members, after a `history skip` that ends a stall of under 16 slots.

**Tests.** `PairSignerTest.aKeyWaitsTooIfAJustificationMadeFRecentBeforeTheRoundMoved` and the two after it.

## In fail-over

**Found by** a tester of that fix, in two of two runs. Two Kestrels shared a signer with `signer.fail_over`, and only one got its links back. The signer went by the other's old F, and so judged nothing, but signed the first one's drafts.

**Fix.** In fail-over it goes by the higher claims. That costs nothing more, since either node's word is trusted there.

**Test.** `PairSignerTest.failingOverAKeyWaitsThoughOnlyOneNodeIsBack`.

## A node that lags and consents

**Found by** a tester of these fixes, in four of four runs. A pair came back at a handover in a stall. One node reached the new set. The other had the blocks but not their finality, hid the leap by its lower claims, and consented to drafts until it was absent.

**Fix.** The signer ignores the drafts of a node that has leapt past where the pair has been judged. That sets no floor, so a liar stops only its own drafts.

At first the draft was just dropped. A tester halted a chain with that, where the pair was the only author: the lagging node got no wish, and so never became absent. It now gets one with no keys.

**Cost.** Such a node's drafts are lost until its partner has followed, or is absent.

**Test.** `PairSignerTest.aNodeThatIsBackGetsNoSealByTheConsentOfOneThatIsStillBehind` and the one after it.

## Limits

The signer does not stop the drafts of the node that is behind, or a liar could stop its partner's. Only that node's own rules do (S4). No run has shown a second seal that way.

The rule rests on the signer's wall clock, and a node that lies about the round can end the wait, as it can G8.2's. A single node that restarts is safe only if the standby has a seal on the chain, as [`failover`](failover.md#what-is-left) says.
