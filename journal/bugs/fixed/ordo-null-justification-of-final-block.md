# `ordo-null-justification-of-final-block`: Ordo said "not yet" of a final block

**Found by** a tester who recorded clients' requests, at `a0af39e1`.

**How it showed.** `tessera_justification` gave null for a block that the node had announced as final, 39 times in four records. Kestrel gave 4002.

**Cause.** A block that is finalized with a descendant has no justification of its own. Ordo gave 4002 for it only if it was from before the node caught up.

**Fix.** It gives 4002 for every such block but genesis. That costs nothing.

**Test.** `ordo/test/losers.test.ts`, "a final block with no justification of its own is not called unfinalized".
