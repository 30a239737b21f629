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

**A later tester** brought a restarted pair back in round 1 of a new set six times on real processes. Five runs sealed nothing twice. One, on a starved machine, sealed three slots twice before both nodes had reached that set, which is most likely [`lagging-node-consents`](lagging-node-consents.md).
A pair that held every key finalized again after each of eight restarts at a change of set. No node was made to lie.

## Later forms

Testers found three more ways past this fix, and each is mended:

- [`pair-back-through-a-full-node`](pair-back-through-a-full-node.md): a justification made F recent before the round moved.
- [`fail-over-signer-never-waits`](fail-over-signer-never-waits.md): in fail-over, only one node came back.
- [`lagging-node-consents`](lagging-node-consents.md): a node that was still behind consented to its partner's drafts.

## Limits

The signer does not stop the drafts of a node that is behind its partner, or a liar could stop its partner's. Only that node's own rules do (S4). No run has shown a second seal that way.

The rule rests on the signer's wall clock, and a node that lies about the round can end the wait, as it can G8.2's. A single node that restarts is safe only if the standby has a seal on the chain, as [`failover`](../open/failover.md#what-is-left) says.
