# `lagging-partner-untrusted`: an untrusted signer waited for ever for a deaf node

**Found by** the review that listed the bugs of `eb5758e0`.

**How it showed.** One node had lost its peers, and the signer started with an untrusted log. The key stayed silent for 60 slots beside a healthy node, in a pair and in fail-over.

**Cause.** The signer wanted Rejoined from every present node. A deaf node follows the chain through its partner, and so is not late, but no block ever echoes its challenge.

**Fix.** In fail-over, either node's Rejoined is enough. In a pair, once a node's own F has been rising for 16 slots, its Progress stands in for its Rejoined (G8.6).

We did not make such a node absent after a wait. A liar could then send Rejoined in a stall, wait, and set the floors alone. As it is, the deaf node still bears the floors out from both sides.

**Cost.** The key comes back 16 slots late. Only the sound node has then saved the rounds, as when its partner is down.

**Tests.** In `PairSignerTest`: `aNodeThatFollowsTheChainUnheardKeepsNoLogUntrustedForLong`, `failingOverALostLogIsTrustedOnTheWordOfEitherNode` and `noWaitLetsOneNodeSetFloorsThatItsPartnerDoesNotBearOut`.

**A second reader** broke the first form of this fix. A node that was still finalizing old blocks, as a lying partner could feed them to it, bore out floors in rounds that the key had already voted in.
Now only rises past the slot in which the run began count, by the signer's wall clock (`PairSignerTest.aNodeThatFollowsBlocksFromBeforeTheRunBearsNoFloorOut`).
A clock that is fast delays the key by as much, and one that is slow weakens the rule by as much. The simulator's excuse for G8.6 counted rises from before the run too, and no longer does.

**A later tester** saw a log stay untrusted beside a deaf node, in a stall that needed its key. That also happens with no deaf node: see [`untrusted-pair-stalls`](../open/untrusted-pair-stalls.md), which is open.
