# `deaf-node-vetoes-its-pair`: a node with no peers stopped its pair for good

**Found by** a tester of the promises, on real processes of both clients.

**How it showed.** One node of a pair was down for over 64 blocks, and came back with its signer but no peers. The pair signed no more votes, and finality stopped until that node was stopped again. It is a twin of [lagging-partner](lagging-partner.md).

**Cause.** The node fetched every block from its partner, but was shown only the votes of the last two rounds. Those were out of its reach (F3), so it could not finalize or enter their round.
It answered each ballot with `votes`, which the signer takes for a disagreement and not for lateness. So it stayed present, and its consent never came.

**Fix.** A node that has held votes of more than f members for blocks out of its reach says `work` instead, and so goes absent (G3).
One of those members is honest, and has finalized more than the node has. So a lying partner cannot use this against a node that is not behind, even in a long stall.

Reading that rule showed a second hole. A node counted its own keys among the members that are level with it, so a pair with over f keys was never far behind. They no longer count.

**Cost.** The pair waits about 3 s, once. The node stays absent until it has peers again, and until then its partner signs unchecked.

**Tests.** `PartnerTest.aNodeIsNotWaitedForWhileOverAThirdVoteBeyondItsReach` and `aNodesOwnKeysAreNotLevelWithIt`.

**A later tester** ran the first script again on real processes nine times, with either client deaf after 56 to 100 blocks, once with an empty chain: finality never stood still for over a slot, and there was no alarm. The set did not change in any run.

## In Ordo

Ordo follows both rules. The tests are "a node says work for votes once more than f members have voted out of its reach" and "or more than f members are level with it" in `ordo/test/pairing.test.ts`.
The second had counted the node's own key as level, and now needs another member's. On real processes, a deaf Ordo that was over 75 blocks behind no longer stalled its pair.

**A later tester** ran the first script once more with a real Ordo that was over 75 blocks behind, and finality did not pause.
