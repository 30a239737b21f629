# `stuck-peer-holds-boot-name`: a node kept to a boot name's peer that had stopped for good

**Found by** a tester of the network's fixes, at `b5ac6a28`.

**How it showed.** A node's one boot name had led to a peer that then diverged. The name came to lead only to a sound node, and for 75 s the node followed nothing.

**Cause.** So as not to [starve a slow peer](redial-starves-slow-peer.md), N5 forbade dialling a name again while its peer's chain differed. That of a stopped peer always does.

**Fix.** N5 now demands one of two ways out. Kestrel dials after 2 minutes all the same, and then after pauses that double, so a slow block still gets through in the end.
The other way is to hang up before the Hello if the dial has reached the same peer. A Kestrel that was called so used to close the old connection anyway. It now waits for the Hello.

| Option | Why Kestrel does not take it |
|---|---|
| Hang up before the Hello | An older Kestrel would lose its connection at each dial |
| Dial only the name's other addresses | A peer with two addresses would lose it too |

**Cost.** A Kestrel follows nothing for those 2 minutes, or for as long again as the stall had lasted. A block that is on its way at a dial is fetched again.

**Tests.** `BootAddressTest.butIfThatLastsItIsAfterPausesThatDouble` and `PeersTest.aSecondCallThatSendsNoHelloCostsTheFirstNothing`. In one run of the tester's case, given 170 s in place of its 75, a Kestrel was back after 103 s.
