# A record ended before any honest node had told of its last block

*2027-01-10, at `4adb4af75`*

**Symptom.** The short form of `pairs-disagree.toml` failed once, with seed 1: a payment "was never finalized", though its wallet had been told that it was, and the record held that block's justification.

**Cause.** On one machine the lab ends a run as soon as no payment waits. The last notice came from a Kestrel with a planted bug, and the lab stopped listening 17 ms later, before either Ordo had told of that block.
The checker takes the finalized chain only from honest nodes' notices, so it ended one block early.

**Cure.** After the line `end`, the lab goes on listening until every running node has finalized as far as the furthest, for at most a quarter of U. It does so only if no payment was still awaited: a first form waited always, and a second reader saw that this lengthened the drain.
The checker, the scenario and the time at which deadlines end are unchanged.
The race has no test of its own.
