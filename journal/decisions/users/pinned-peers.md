# Hiding a validator, and seeing peers

**The problem.** Tried as an operator would, a validator behind sentries failed in three ways. Its address reached other nodes, which sent it 258 SYNs in a minute. A sentry with four places and five other callers kept none for it, and it cast 0 or 1 precommits in 60 slots. And nothing said why a dial failed.

| Option | Verdict |
|---|---|
| Have the validator advertise its sentry's address, and be the sentry's boot node | Each trick cures one fault, and together they leak again |
| Pin by address | Anyone behind that address gets the place, and a validator that moves loses it |
| Pin by identity, with an optional address (N5.1) | Chosen. TLS has already proved the identity, so no message changes, and the two ends can be upgraded apart |
| Safe defaults alone | Done as well. A node with no discovery gives no address, and every node keeps room for members that call it. With no setting at all, the validator then cast 41 precommits in 40 blocks, and no outsider called it. Pins are still needed to refuse strangers, and for a key that has no seat yet |

**Details that were wrong at first.**

- Dropping a pinned peer unpinned it, which would have put its address in the next list. It now stays secret.
- A dial that reached the wrong identity was noted as that identity's address, so it was not tried again while the impostor was a peer.
- "It misbehaved a moment ago" replaced the real reason before the once-a-second look had logged it. A ban now keeps its reason.
- A node on another chain often hangs up before its Hello is read, so all that can be said then is that it may be.

**A shared identity.** Every node dials itself once, so meeting one's own identity proves nothing. But a node that dials itself sees both ends. One that has seen only one end for 10 s has met a copy. At first ordinary nodes gave that warning too, which only a look at the status page showed: the dialler hung up before the listener's handshake had ended. It now leaves the hanging up to that end. Making a new identity by itself would break pins and a signer's list, so it only warns.

**Stake on the status page.** Reading it in the node broke the rule that a node knows the program only through the spec. The command that starts the node now hands it a reader.
