# `load-jump-never-recovers` and `fast-overload-collapses`: open

**Found by** [runs of the fast preset](../docs/results/fast.md).

**Small stagings.** Four Kestrel validators with 600 keys, two wallet nodes and the lab shared three cores, and the load jumped from 100 to 2,100 a second for 15 s. Even at `a0af39e1` they finalized all 39,001 payments.

It took less CPU than that to see a collapse: four cold validators and the lab on two cores, taking 500 a second from slot 0 for 70 s. Their events queued for 2 s or so.
A node's consensus thread and its compiler each had about a quarter of its time. Late finality then set 600 keys beating, which kept it late.

| One run each | F when the load ended | Longest pause | Still waiting 70 s later |
|---|---|---|---|
| `a0af39e1` | 2 | 42 s | 20,008 |
| **Importing first; and heartbeats and passes over the pool are spaced out under load** | 5 | 47 s | 4,383, and then all were final |
| And RPC threads rest while events have queued for 50 ms | 28 | 17 s | 21,787 |
| The same, at 500 ms | 15 to 18 | 32 s | 23,985 |

**What failed.** Slowing the RPC threads (`1bd77909`) kept finality going under the load, but the backlog drained later, and reads timed out. In four runs the lab could not even record the blocks.
The checker then reported finality with no justification, which came from that gap in the record. We removed it. Refusing new payments before they are validated was not tried.

**Payments counted as lost.** In one collapsed run the checker said that nodes had lost accepted payments. We traced one: its node still kept it, and it had missed three blocks while the node shed load. No node was seen to have forgotten one.

On 32 cores, `fast/overload.toml` and `fast/busy-kestrel.toml` [later recovered](overload-never-drained.md). No small test shows the collapse, since it is a matter of time.
