# `join-adopts-bad-chain`: a join took a state that Kestrel rejects

**Found by** the author of [what a join trusts](../../decisions/node/what-a-join-trusts.md), which left it open.

**How it showed.** A quorum of another client finalizes a wrong root. A join that meets no diverged Kestrel among its 12 peers takes a later state, and the node serves it with no divergence.

**Cause.** The join looked for evidence against the state, and took it when there was none.

**Fix.** It needs evidence for it (spec N11, `NamedPeers`): a Kestrel among the operator's boot nodes or pinned peers has finalized the very block. That is asked before the fetch, and again if the block has moved. Discovered peers cannot crowd the named ones out.
If only another client is named, the join executes every block since the checkpoint from witnesses. Peers serve those for 256 blocks, and beyond that it refuses without `--trust-quorum`.

| Other option | Against it |
|---|---|
| Join at the checkpoint's own block | It is a change block, whose state peers have long pruned |
| Put a recent block in the checkpoint | A long join must move on to later ones |
| Take any Kestrel's word | A stranger can call itself one |

**Cost.** The first Kestrel of an old network syncs from genesis, or uses the flag. A boot node is known by its address, and its client by its own word. One that itself joined with the flag passes that decision on.

**Tests.** `StateSyncTest.aStateThatNobodyVouchesForAndThatCannotBeReplayedIsNotTaken`; `PeerComparisonTest.onlyANamedKestrelVouchesForAStateUnlessTheOperatorSaysSo`; and on real nodes `TroubleTest.aJoinStopsAtAFinalizedBlockOnWhichAKestrelHasDiverged`, whose last joiner knows only the faulty Ordo.

**A second reader** saw three real joins through an Ordo alone succeed, and called the new assertion of `TroubleTest` loose. It allows either refusal, since on a slow machine the chain may pass 256 blocks. `PeerComparisonTest` checks the replay itself.
