# `lagging-node-accepts-what-expires`: a starved node takes payments that the chain can no longer run

**Found by** a developer of the rule for [a node that is behind](../../decisions/speed/a-node-that-is-behind.md), in one run of that rule and one of `4ade88f4`. So it is no regression.

**How it showed.** Three Kestrel validators shared one core, beside three quick ones, on the fast preset with round trips of 40 ms. The quick ones' clients paid 1,500 a second, and the starved ones' 30. The starved ones fell up to 55 s behind, which is two eras, and went on accepting.

| Of about 2,500 payments through them | `4ade88f4` | With the rule |
|---|---|---|
| Expired | 1,180 | 871 |
| Had not ended when the run did | 27 | 113 |

The checker failed both runs. In that of `4ade88f4` they also gave out nonces that they had accepted.

**Cause.** Not traced. We guess that the door counts an era's blocks from the node's own head, and that the lab's wallets take their era's birth from the same node. We have not told how many of the expired had been accepted, and how many refused until they expired.

**A cure to try.** Count what is left of an era from the highest block that a quorum has shown, and refuse as busy what would not fit. An Ordo that has given up pooling also sees little of the backlog, so its door needs the same test.

**Test.** None yet.
