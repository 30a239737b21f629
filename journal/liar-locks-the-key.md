# `liar-locks-the-key`: a lying node got round its running partner

**How it showed.** In two ways, a node had a vote for set 2^49-1 signed while its partner ran. The key's log then barred every real round.

**Cause.** It showed one valid vote 28,000 times. Its partner checked every copy, said `work` meanwhile, and became absent.
Or it misstated both its F and that block's slot. A node came back only when it was level with its partner, so after one reset the sound node never did.

**Fix.** A node checks at most 10 votes of a member from one Show (G5). And an absent node comes back on its own record: full credit, and four slots' time connected (G10).

**Cost.** A node that is up to 16 slots behind may be waited for while its partner shows it those blocks.

**Tests.** `PartnerTest.aShowMakesANodeCheckOnlyAFewVotesOfEachMember` and `PairSignerTest.aNodeThatMisstatesItsFinalBlockAndItsSlotKeepsNobodyOutForLong`.

**Still open.** While its partner is really absent, as in a restart and for up to four slots after it, a liar signs alone, and can still have a far vote signed.
`PairSignerTest.aNodeThatIsAloneCannotHaveAVoteSignedThatBarsEveryRealRound` is expected to fail.

We weighed a bound on how far past its partner or its log a lone node may go, and did not build it. The signer has no chain, so it must allow the next set, or every handover would stall a pair whose other node is down.
One vote in that set locks the key for an epoch, and for ever on a chain with no elections. Any bound also stops an honest node that comes back alone after a long outage, or follows a `history skip`.
A true cure has the signer check a justification for each new set, and votes for each far round. That is a light client in the signer.

**A second reader** found a third way, beside a running partner: the liar showed the signer a vote that the key had cast on another chain, whose sets have higher ids. The log recorded it, and barred every round of this chain.
The signer now ignores a vote that is not of this chain's first 2^32 sets (G8.1, `PairSignerTest.aVoteThatTheKeyCastOnAnotherChainIsIgnored`). About one pair of chains in 65,000 has ids that close.
