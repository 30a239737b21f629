# `disagreement-goes-unreported`: a quorum finalized a block that Kestrel refused, and Kestrel went on

**Found by** the review that listed the bugs of `eb5758e0`.

**How it showed.** Three of four keys finalized a block with one transaction too many, or with the wrong author. Kestrel asked for it for ever, and sealed a fork of its own.

**Cause.** Only execution could reject a block. A body over the limits counted as missing, and a header that failed B3 was discarded, so that its justification marked nothing.

**Fix.** Spec D3. A body over the limits is taken if more than f members back its block, and execution then rejects it by `limits`. That also raises D2's alarm when there is no quorum.
A valid justification whose target is not live is remembered. If a header on its chain fails B3, the node diverges by the rule `header`, writes a report, and checks that header again at each start.
The headers above such a one never connect, so once any has failed the node also takes the next justification from the same answer, and fetches its chain from the top down.

A block that did not decode was never seen at all: the node dropped each peer that served it. It now reads a peer's headers and bodies by their outline first (D3.1), which is enough to hash them.
A malformed header fails B3 like any other. A malformed body that has the root of a finalized block is a divergence by the rule `body`. Neither enters the tree or the block store.

We did not settle for an alarm on an answer that does not decode. Any peer could raise that, whereas a hash under a quorum's signatures is proof.

**Cost.** A stranger's bad header can make a node that is catching up fetch some headers twice. A peer that sends malformed blocks is no longer dropped, and pays as for any useless header.

**Not covered.** Bytes that lack even the outline of a block, or fit in no message, cannot be told from garbage, so the node only says that it is behind. Votes short of a quorum for a header that fails B3 raise no alarm.

**Tests.** `CatchingUpTest.aBodyOverTheLimitsIsExecutedOnlyIfAQuorumHasFinalizedIt` and `aFinalizedHeaderThatDoesNotPassIsADivergenceHoweverDeepItLies`; `TrustTest.aDivergenceOnAHeaderIsReportedAndOutlastsARestart`.
For what does not decode, the tests beside those, with `aLiarsMalformedHeadersAndBodiesStopNothing`, and on real nodes `checks/bugs/cases/disagreement-goes-unreported.ts`.

A liar cannot make a sound block look malformed by using up N2's budget of items just before it. Kestrel judges a header by its own bytes alone, and a spent budget only costs the peer its connection.

**A second reader** looked for a way in which f members or a stranger could make a node diverge, and by reading found none: a header's hash covers its seal, a body has one root, and both rules need a quorum's mark.

**A later tester** ran the cases of a malformed header and a malformed body again on real nodes of both clients, and all four held. No new attack was tried.

## In Ordo

Ordo had both faults. It now takes a backed body that breaks the limits, and rejects it. Once some header has failed B3 while a valid justification's target is not live, it follows the headers down from that target, keeping none, and diverges if the one on a live parent does not pass.
A stranger can thus make a node that is catching up fetch headers twice. `ordo/test/trust.test.ts` has both rules, the second also 600 blocks below the target.

A second reader looked in Ordo's code for a way to cause a false `header` divergence, by an old justification, a change block or an F that moves during the search, and found none. Nothing was run beyond its tests.

Ordo also reads by their outline the blocks that do not decode (D3.1), and diverges by `header` or `body`. It keeps those bytes apart from its blocks, and serves them to nobody.
A malformed header cannot wait for its parent, so the node seeks that parent by itself: without that, one on a fork that the node had not seen was never judged.
A sound header in a message with too many items does not decode either, and a stranger could so have had it called malformed. Each is therefore decoded once more, alone.
`ordo/test/trust.test.ts` has all of this, and that a malformed body with another root, or of a block with no mark, is only missing.

**A later tester** read Ordo's reading by outline, and found no way to a false divergence. The case on real nodes passed for Ordo.
