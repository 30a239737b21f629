# Being late must not make more work

**Problem.** With half a core a node and ordinary packets, 600 validators collapsed at the target load, and did not recover when it stopped.
We saw the same at 96f1a63 with 192 nodes, eight to a core: finality stood for 134 s. The runs named here are in [the results](../../../docs/results/overload.md).

| A Kestrel validator received, kB/s | Calm | In the two minutes *after* the peak | The same now, after a smaller peak |
|---|---|---|---|
| Heartbeats | 0 | 432 | 1 |
| Transactions, and blocks' missing ones | 51 | 360 | 14 |
| Votes | 156 | 158 | 65 |
| Offers and requests | 26 | 126 | 2 |
| Announcements | 44 | 77 | 8 |

## The loops

| Being late led to | Seen in | Now |
|---|---|---|
| A stall, in which every member's heartbeat came from every peer | The table | They come from three peers, [as votes do](vote-gossip.md) |
| Asking a second peer for transactions after a fixed second, and so getting both answers | The table | Waits start from what answers now take, and double |
| A fuller pool, all of which was offered again every five slots | The table | Offers are made once, best first, within an allowance. Repeats back off, and stop in an overload |
| Fetching a whole block when its missing transactions were 500 ms late | The first collapse: 330 kB/s | Another peer is asked for the same gaps |
| Dropping peers as silent, and greeting new ones | The first collapse | Silence is counted in beats of the node's own timer, and allowed three times as long while finality lags |
| Nodes that could keep up taking every transaction, and starving those that could not | `ab84397` on one core: Kestrel took 0.20 cores and Ordo 0.07 | The throttle |
| Slow rounds, in which each vote travelled in a message of its own | The simulator: 157 kB a slot for 505 signatures | Votes are gathered for longer as the throttle closes |
| Backups adding full rival blocks, which everyone then imported | `37f95dc`, all Kestrel: 36 orphans beside 41 finalized | While throttled, the first backup waits half a slot, and the others stand down |

Transactions also wait while a block is being imported. A peer that does not read is offered nothing, and what it missed stays in the pool and not in a queue.

## The throttle

The first design had each node judge only itself: it stopped asking for transactions when its own imports or checks were behind. That kept finality
going, and was not enough. In the simulator nothing was ever finalized, because the queue that grew was the one for messages, which the engine cannot
see. On real machines Kestrel was never behind, and so went on taking everything, while Ordo, with two thirds of the votes, starved beside it.

So the signal is now the network's: finality is late, *and* answers are slow, or this node or a third of its peers are behind. The second half keeps a partition
from shrinking blocks. One number then falls by at least a quarter each slot, and doubles when finality is quick again. It bounds the node's blocks, and the node
fetches only two such blocks' worth. Beyond that it asks for higher priorities, so the backlog waits where it was submitted.

| Simulated: 100 validators, 0.06 cores, 300 tx/s, 20 slots | Finalized a slot | Worst lag |
|---|---|---|
| 96f1a63's engine | 0 | Nothing was finalized |
| Each node stops when its answers are slow | 162 | 11 blocks |
| The throttle | 394 | 2 |
| And votes gathered for longer | 587 | 1 |
| And backups wait, with six ranks (**chosen**) | 498 | 1 |
| For comparison, the row before last offered a steady 100 tx/s | 483 | 1 |

The last change cost throughput in the simulator. We kept it for the orphans on real machines, but have not run all Kestrel again at that size.

## Offers under a flood

Offering strictly by priority would let a few accounts with long runs of tips that are never paid (X11) use the whole allowance. So every other place goes to senders
in turn. For the same reason tips raise the least priority only while blocks are full or throttled.

At first a node with enough pooled still took equal priorities, to be fair to a newcomer. Under 1,000 tx/s of bots it then validated all of them: 0.38 cores and 295 kB/s.
Now it stops if its stock comes from many senders, where a newcomer would not be served early anyway: 0.23 cores and 149 kB/s.

## Left as it is

- The throttle took ten slots to close fully in the last large run, and the lag reached 5 blocks meanwhile. In a small simulation it reached 6. A steeper fall was not tried.
- Halving the bytes did not halve the CPU. The network thread's saving went to the consensus thread.
- Lowering the operating system's priority for clients' threads was considered and not built. A thread inherits it from the one that starts it, and cannot raise it again.
