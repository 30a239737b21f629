# `stuck-peer-holds-boot-name`: a node kept to a boot name's peer that had stopped for good

**Found by** a tester of the network's fixes, at `b5ac6a28`.

**How it showed.** A node's one boot name had led to a peer that then diverged. The name came to lead only to a sound node, and for 75 s the node followed nothing.

**Cause.** A dial that reached the same peer again ended the old connection (N1). So as not to [starve a slow peer](redial-starves-slow-peer.md), a name was therefore not dialled while its peer's chain differed. That of a stopped peer always does.

**Fix.** The dial is made harmless. In TLS 1.3 the listener shows its certificate first. If that is of a peer that is connected, Kestrel ends the handshake there, so the peer never learns who called, and keeps the old connection whatever its version.
In a stall the name is then dialled every 25 s, whatever its peer claims. Two rules and a constant are gone.

| Option | Why not |
|---|---|
| Dial after 2 minutes, and then after pauses that double | That was the first mend. A Kestrel was back after 103 s, and a block that was on its way at a dial was fetched again |
| Hang up after the handshake, before the Hello | An older Kestrel would lose its connection at each dial |
| Dial only the name's other addresses | A peer with two addresses would lose it too |

**Cost.** In a stall, half a handshake every 25 s for each boot name.

**Tests.** `BootAddressTest.inAStallANameIsDialledEveryHalfMinuteThoughItsPeerIsStuckAndNoPeerLosesItsConnection` and `TransportTest.aPeerThatADialSparesSeesNoNewConnectionAndKeepsItsOld`.
Each failed with its part of the fix taken out. They replace the two tests of the rules that are gone. In one run of the tester's case, a Kestrel was back after 32 s, most of which it took to see the stall.
In a stall of 80 s, a Kestrel dialled its name three times, and its first connection lasted. That was one run with a Kestrel of this version behind the name, and one with a Kestrel of `5d4a5efb`.
