# `lagging-partner`: a pair waited for ever on a node that could not catch up

**Found by** the review that listed the bugs of `eb5758e0`.

**How it showed.** One node lacked blocks that its peers had pruned. The pair worked until its signer or its sound node was restarted, and then signed nothing for 60 slots, with an alarm that blamed a bug.

**Cause.** Either restart makes the lagging node present. It answered `block`, and asked for one that its partner no longer had. A node that waits to be shown a block is never late.

**Fix.** A node that is far behind says `work` in place of `block`, and so goes absent by the rules that there were (G3). It is far behind if its F has been over 16 slots old ever since it started, or was last absent.

That rests on the node's own record. Had we made a node absent whenever its partner cannot show a block, a liar could oust it by naming one that does not exist.
An old F alone would let a liar do so in any stall. "Not yet caught up" would miss a node that had been, and was then paused for a day. And `votes` stays `votes`, since that is how a disagreement on the rules shows.

That left a node which restarts in a long stall: its F is old, so a partner could keep it out by naming a block and not showing it. But every member beats in a long stall.
So a node is not far behind while more than f members' heartbeats are of the current time, are not `untrusted`, and give no later position than its own. One of those is honest, and has not left it behind.
This is judged anew each time, so that members which lag together cannot make a pair wait once they have moved on.

**Cost.** After such a restart the pair waits about 3 s, once. In a long stall the node may be absent until the next heartbeats come, which takes up to a slot.

**Not covered.** A node that restarts in a long stall and hears at most f members sees just what a deaf node sees that has been left behind. No rule can wait for the one and not for the other.

**Tests.** The first five of `PartnerTest`, and `PairSignerTest.aNodeThatIsFarBehindStaysAbsentHoweverLongItIsConnected`.

**A later tester** ran a pair with a deaf Ordo, over 100 blocks behind, through a storm of restarts and cuts on real processes, and finality came back each time. Pruned blocks were not staged.

## In Ordo

An Ordo that is far behind now says `work` for a block that it lacks (G3), and so goes absent. `ordo/test/pairing.test.ts` shows that, and that one which was present when the stall began still says `block`.

A second reader read Ordo's `away` against G3, and found no difference. Nothing was run beyond its test.

Ordo is no longer far behind while more than f members are level (G3). The same file tests that, and that a member which is untrusted or in a later round does not count.
The older test had one member, whose own heartbeat now makes it level. It has four now, and expects what it did.

**A later tester** read Ordo's rule for being level, and found no fault. No pair was run.
