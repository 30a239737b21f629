# `liar-locks-the-key`: a lying node got round its running partner

**Found by** the review that listed the bugs of `eb5758e0`.

**How it showed.** In two ways, a node had a vote for set 2^49-1 signed while its partner ran. The key's log then barred every real round.

**Cause.** It showed one valid vote 28,000 times. Its partner checked every copy, said `work` meanwhile, and became absent.
Or it misstated both its F and that block's slot. A node came back only when it was level with its partner, so after one reset the sound node never did.

**Fix.** A node checks at most 10 votes of a member from one Show (G5). And an absent node comes back on its own record: full credit, and four slots' time connected (G10).

**Cost.** A node that is up to 16 slots behind may be waited for while its partner shows it those blocks.

**Tests.** `PartnerTest.aShowMakesANodeCheckOnlyAFewVotesOfEachMember` and `PairSignerTest.aNodeThatMisstatesItsFinalBlockAndItsSlotKeepsNobodyOutForLong`.

**While its partner was really absent,** as in a restart, a liar could still have a far vote signed. A draft of a far slot did the same to the slot floor, which the signer's wall clock now caps.

No plain bound cures the vote. The signer must allow the next set, or every handover would stall a pair whose other node is down, and one vote in that set locks the key for an epoch, or for ever.
Nor can the log give a far vote back: a liar could then do the same to true ones.

So the signer now follows the sets (G12). It takes each node's bound from the other: the partner's last position, and the set that the partner shows it.
Past that, a lone node shows a quorum's precommits of the last round, or those that ended the last set, with the change block. It is asked as its partner would ask it, so neither client has changed.
We did not require the two to agree on a set, since a liar could then stay unbounded by never answering.

That costs a lone node one exchange, and the signer t signature checks, in each round. A lone node that cannot show a change block, or whose partner showed a false set before it left, signs no votes until the alarm is answered by choosing it.
The tests are `PairSignerTest.aNodeThatIsAloneCannotHaveAVoteSignedThatBarsEveryRealRound` and those after it. The first was an expected failure, and now begins with the partner showing its set.

**That fix had a bug,** which its developer found by reading. A partner that synced from genesis gave the signer the first set, and a node that had joined could prove none after it. The key was silent until the partner had caught up, as in [lagging-partner](lagging-partner.md).
A partner now gives the signer its first set only once it is up to date, or in the node's own set. The test is `aPartnerThatSyncsFromGenesisSilencesNoNodeThatHasJoined`.

**A second reader** found a third way, beside a running partner: the liar showed the signer a vote that the key had cast on another chain, whose sets have higher ids. The log recorded it, and barred every round of this chain.
The signer now ignores a vote that is not of this chain's first 2^32 sets (G8.1, `PairSignerTest.aVoteThatTheKeyCastOnAnotherChainIsIgnored`). About one pair of chains in 65,000 has ids that close.

**A restart of the signer** freed the liar again, since the set was only in memory. It is now saved for each node's identity, beside the log and beside the mirror, and a signer that starts with the chain takes genesis's.
A copy that is damaged, or two sets behind the log's votes, is ignored. The partner's first word replaces it, so a false set does not outlast a patch. The same bound now holds for the floors of a lost log (G8), whose slot is held to the signer's wall clock.

That costs two synced writes for each node and set. A lone node that has joined across a change of set is no longer freed by restarting the signer, and must be chosen.
The tests are `norCanItAfterTheSignerHasRestartedWithoutItsPartner` and those after it.
On real processes, each client went on alone through a restart of its signer and changes of set, three in all, with no alarm. No node lied there.

**A later tester** saw a lone Ordo sign on after its signer was down for three changes of set, was restored, lost its logs, or had old or damaged `*.set` files. Each client also went on alone through seven kills of its signer, across changes of set. No node lied there.
That tester also found two halts that the fix brought in: see [`lone-node-held-back`](../open/lone-node-held-back.md).

## A signer with no set

A signer that first started on a running chain, or had lost both copies, had no set until the partner showed one, and signed on the lone node's word. We had argued that genesis's set could not close this, since a node that has joined holds no proof of the sets between.
That assumed that each set must be proved by the one before. But the signer needs only to know that a round is real, and one honest signature shows that. So over f of any earlier set will do, as in a light client that skips headers.

| Option | Why not, or what it costs |
|---|---|
| Bound the set's id by the clock, since each set takes a slot | A liar takes a set a thousand ahead, which locks the key as well |
| Let an unproved vote bar only its own stretch of rounds | The log would need a list of stretches, in every format and in both clients, and a liar could fill it or burn the rounds just ahead. Not built |
| Start from genesis's set, and prove each set in turn | Silences every joined or pruned node whose signer is new |
| **Start from genesis's set, and take over f of the known members' votes in any later set** | **Chosen.** The state with no set is gone, and so is the launch's special case |

**Cost.** One case moves from this bug to [`lone-node-held-back`](../open/lone-node-held-back.md): a new signer, an absent partner, a joined node, and over two thirds of genesis's members gone. That key now waits, with an alarm that names the command, where before it signed on trust.
A halt that one command ends is better than a lock that nothing ends. If the keys of a long-gone set leak, a liar can forge the proof, which is no worse than before.

**Tests.** `norCanOneWhosePartnerHasNeverShownTheSignerASet` passes as it was written. Three tests had a lone node sign on its bare word, and now have it show a round's votes first.
The simulator no longer excuses a far vote of a lone liar.
