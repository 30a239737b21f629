# `signer-by-gossip`: a stranger cut a Kestrel off from its signer

**Found by** the review that listed the bugs of `eb5758e0`.

**How it showed.** A stranger named `localhost:30444` in a hundred Hellos, in many spellings, and left. The Kestrel then lost its signer 2,051 times in six slots, and everything was signed on the Ordo's word.
With a planted bug in that Ordo, the pair finalized a block that the running Kestrel rejected.

**Cause.** A node has one identity, and used the same TLS for its peers and its signer. So when it dialled the signer's port as a peer, the signer took that for a new connection of its node, and closed the true one.
The addresses got that far because Ordo passed an outsider's names on to a peer at a private address, which believes them.

**Fix.** A node offers the protocol name `tessera-signer` in the handshake only when it dials its signer, and the signer takes no connection without it (G1). That also stops someone who pipes a node's dial on to the signer.
N5 now forbids passing an outsider's hearsay to a private peer, which Kestrel had never done. The signer logs at most one refusal a second.

**Cost.** A signer refuses nodes of an earlier version, so upgrade the nodes and their signer together.

**Test.** `SignerChannelTest.aSignerRefusesItsOwnNodeWhenThatCallsForAPeer`.
## In Ordo

Ordo passed a stranger's names on to its partner, which believed them. It now lists to a private peer only what came from a private one, or what it has reached itself (`ordo/test/peer.test.ts`).
It offers `tessera-signer` when it dials its signer, and the signer that `ordo/test/pairing.test.ts` plays demands that.
