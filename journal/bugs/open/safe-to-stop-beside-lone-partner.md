# `safe-to-stop-beside-lone-partner`: "safe to stop" counts a partner that has no peers (open)

**Found by** a tester of the operator's tools.

**How it showed.** A pair's Ordo came back from a restart with no peers, but with its link to the signer. `kestrel status --safe-to-stop` exited with 0. Once that Kestrel had stopped, nothing was final for 30 slots, in 2 runs of 2.

**Cause.** The signer shows the chain to a node with no peers, so it keeps up and is present. The answer asks no more than that.

**A cure to try.** Have each node tell the signer whether it hears a quorum by itself.
