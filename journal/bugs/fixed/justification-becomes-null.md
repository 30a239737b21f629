# `justification-becomes-null`: an Ordo denied a justification that it had served

**Found by** the review that listed the bugs of `eb5758e0`.

**How it showed.** After Ordo had lost its chain and fetched it again, `tessera_justification` gave null, which means "does not exist", for a finalized block whose justification it had given before.

**Cause.** A node that catches up finalizes many blocks by one justification, and Ordo took "none stored" for "none".

**Fix.** A node cannot know what an earlier disk held. So for a finalized block from before it caught up, with no justification stored, it answers 4002 (spec R3).

**Cost.** After an ordinary restart, such blocks that never had one get 4002 too.

**Test.** "a node that lags refuses nothing for good, and denies no justification that it may have lost" in `ordo/test/rpc.test.ts`.

A second reader read Ordo's change against R3, and found no fault. Nothing was run beyond its test.
