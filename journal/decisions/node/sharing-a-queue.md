# Who waits after a lost slot

To stop one sender from filling every block, [the pool](fair-pool.md) had senders take turns among transactions of equal priority. Our first outages on real nodes showed the price.

The nodes that wallets use were down for 5 s, at 300 transactions a second. That left a queue of less than one block, which took six slots to drain. Served in order, nobody would have waited more than one extra slot.
But the p99 of the two faults was 30 and 31 s. Traffic is uneven, and with turns it is always the busiest senders' transactions that do not fit. They wait until the whole queue is gone.

## Options

| Option | Why not, or why |
|---|---|
| Always take turns | A few senders bear the whole queue |
| Always take the oldest | Whoever fills the pool makes everyone wait 30 blocks |
| Half of each block by either rule | In a flood, honest senders get little more than half a block, and at peak they need nine tenths |
| The oldest, but turns while over three blocks' worth is pooled | Chosen at first |

A sender can now delay others of its own priority by up to two slots, by keeping just under three blocks' worth pooled. It pays the fees of full blocks to do so, and any tip gets past it.
After a long outage the queue is longer than three blocks, and the busiest senders again bear most of it until it has shrunk.

[The first measurements](../../runs/first-outages.md) have the figures with that rule.

**Later** that proved worse than it sounds: after ten lost slots, the busiest senders' payments expired. X11 now gives half of each block to either rule, and [the comparison](../execution/fees-in-a-flood.md#why-payments-expire-after-an-outage) says what that costs.
