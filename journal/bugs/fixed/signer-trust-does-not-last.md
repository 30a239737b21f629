# `signer-trust-does-not-last`: `history trust` on a signer was undone within a second

**Found by** a tester of signing, at `5d4a5efb`, on real processes.

**How it showed.** The command succeeded. The signer then started, was shown an old claim, and gave way again.

**Cause.** The command raises the term above the node's blocks, and a signer has none.

**Fix.** In a stall, or while a log is untrusted, the signer saves the lower of its present nodes' heights (G13.3). The command goes by that, and fails if there is none.

| Other cure, by argument | Why not |
|---|---|
| The operator types the number | One that is too high hides standbys for good |
| The command asks a node that the operator names | That is always one node's word, and the guide has the nodes stopped for a skip |
| The next start takes the height | It would also cover a standby that came after the operator's word |

**Cost.** A new file, `data/signing/height`, written at most once in each U and only at those times. A signer must have run with a node before it can be trusted. The height of a node that is alone is taken on its word.

**Test.** `ClaimDeskTest.onlyInAStallItKeepsTheLowerOfItsNodesHeights`.
