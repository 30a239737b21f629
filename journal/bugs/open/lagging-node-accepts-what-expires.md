# `lagging-node-accepts-what-expires`: a starved node takes payments that the chain can no longer run

**Found by** a developer of the rule for [a node that is behind](../../decisions/speed/a-node-that-is-behind.md), in one run of that rule and one of `4ade88f4`. So it is no regression.

**How it showed.** Three Kestrel validators shared one core, beside three quick ones, on the fast preset with round trips of 40 ms. The quick ones' clients paid 1,500 a second, and the starved ones' 30. The starved ones fell up to 55 s behind, which is two eras, and went on accepting.

| Of about 2,500 payments through them | `4ade88f4` | With the rule |
|---|---|---|
| Expired | 1,180 | 871 |
| Had not ended when the run did | 27 | 113 |

The checker failed both runs. In that of `4ade88f4` they also gave out nonces that they had accepted.

**Cause.** In the newer run all 871 had been accepted, and were later called `invalid`. Their node's head was 46 to 109 blocks behind a quick node's when it took them, and its status still said `caughtUp`.
`WaitLimit.endsTooSoon` counts what is left of an era from the node's own head, and the lab's wallets take their era's birth from the same node. So the door sees most of an era where the chain has little or none. Ordo was not tried.

**A cure to try.** Count what is left of an era from the highest block that a quorum has shown, and refuse as busy what would not fit. An Ordo that has given up pooling also sees little of the backlog, so its door needs the same test.

**Test.** None yet.
