# `two-ordo-pair-no-screening`: two Ordos that disputed a transaction authored nothing

**Found by** reading, when Ordo got [its side of pairs](../../decisions/ordo/ordo-pairs.md).

**Cause.** Only Kestrel screens (G7). Each Ordo put the transaction in every draft, and the other refused it.

**Fix.** While its partner is an Ordo, a node drafts empty blocks in a dispute, and in a slot in which it has refused the partner's draft.
Screening was not built. Two Ordos can disagree only if their builds or their machines do, and the guide advises one node of each client.

**Test.** `pairing.test.ts`, "in a dispute with another Ordo, a node drafts empty blocks". The test plays the signer.

**Cost.** Meanwhile transactions wait for other authors.
