# `clock-set-back-finalizes-forgery`: a clock that is a lock behind defeats the expiry

**Found by** the author of [long-range-on-restart](../fixed/long-range-on-restart.md), by reading. It is open, since no node can cure it alone.

**How it shows.** A node has been off for longer than the lock, and starts with its clock set back as far. Its F seems fresh, so keys whose stake is free can have it finalize a forged chain.

**Why no rule can work.** Take a node that stops at time t, and two starts.

1. A minute later, with a right clock. The validators have gone on, and it must finalize their blocks with no operator, or no network would come back from a power cut.
2. A year later, with a clock that says t plus a minute, as on a machine that restores its last time and has no time service. A forger has the old keys, and is its only peer.

The disk and the clock are equal in both. The forger has every key that the first start hears from, so it can run that very network, fresh echoes of the node's challenge included. The node therefore does in the second what it must in the first.

| Cure that we weighed | Why it fails |
|---|---|
| Save the highest time seen | The machine was off, and saw none. One wrong leap forward would also stop it for good |
| Believe peers that give a later time | The forger gives the early one, and a liar could pause any node |
| Take the word of a pinned peer before finalizing, as [a join does](join-takes-forged-history.md) | It holds only if the operator has such a peer, and it is up. Two nodes that pin each other would both wait after a power cut |
| Demand a checkpoint at every start | It works, by giving up the first start |

`network.pinned_only` already keeps a forger away from a node whose sentries have right clocks. The shipped service starts after the time service.

**Test.** `ExpiryTest.aNodeThatStartsWithItsClockSetBackByTheLockFinalizesNothing`, which is expected to fail.
