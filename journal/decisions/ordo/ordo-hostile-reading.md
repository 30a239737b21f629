# Reading Ordo as an attacker would

*2027-01-05*

The rules on clocks, signing, accepted transactions and unproven claims had been put into Ordo quickly. It passed the attacks that existed,
so a second reader went through it with one question for each input: what can this hold, and who pays for it?

## What the reading found

| Who | Could | Now |
|---|---|---|
| A member | Hide a real body for good. Bodies were fetched in runs, by the top block's hash, and the top could be a child that only that member knew | Every branch has a run, and a block that execution waits for is also asked for alone |
| A member | Stop a node that was far behind, with 1,025 headers that had no bodies | A head that stands still for a slot is fetched on from too |
| A member | Take honest peers' credit, by showing a third vote that F2 would not hold | Such a vote is not asked for |
| Strangers | Have 32 MiB of made-up headers sorted for each new one, and walked 40 times a second, in nobody's share | Headers are placed by their parent, and the walk has an eighth of the thread |
| Strangers | Take every turn of a fetch, by reconnecting | Turns go in laps, and a newcomer joins the next |
| Strangers | Have a vetted peer dropped for its memory, or its waiting headers shed | They have budgets of their own |
| Nobody | A stop during the start replaced the saved rounds with round 1 | It saves only once the node is past them |
| Nobody | A transaction whose gap had closed and opened again was let go by the old count | The count starts again |

A waiting header used to keep its body, within a bound that all peers shared. We could have shared that out by origin. We dropped such bodies instead,
which costs a request in the rare case that a child comes before its parent, and removes a table.

## A full pool

Under a flood of 1,000 transactions a second from 6,000 senders, a node that took half of them by RPC spent 12.5% of its time finding the sender to drop from,
and 14.3% validating. Clients may have 40% of the thread, so its answers fell behind. The senders are now in a heap. A standing depends on the pool's mean,
so the heap is rebuilt at each head, and whenever the mean has moved by a 64th.

## One-line bugs

We wrote 48 by hand, in the checks of what a peer claims, the signing rules and the syncs, and ran the tests nearest to each. **They caught 6.**
Every `fsync` could be removed, a vote could leave before its log was written, and a body's root could go unchecked. The scripts cannot see the order of writes,
and a killed process loses nothing that a missing sync would.

Three kinds of test closed that, and the tests now catch 47.

- `order.test.ts` runs every script that has a key, and keeps a copy of what would be on disk at each signature.
- `durable.test.ts` makes one kind of sync hang in a real process. That shows both that the sync is made, and that the node waits for it.
- `folder.test.ts` restores, exports and imports logs with no node.

The one left is that vetted peers and strangers share one budget of memory again. The tests were written after seeing these bugs, so 47 of 48 says little about the next 48.

## A flood from many addresses

With the same flood from 256 addresses, payments that outbid it waited up to a minute. RPC had a third of the clients' 40% of the thread, although the node was
mostly idle. Once RPC is behind, every address gets an equal part, and the busiest address was the honest one. RPC now has a share of its own, three quarters.
In return it also gives way while a vote waits for the disk, and its rest ends when that work does.

`floods/many-addresses.toml`, cut to 150 s, two validators and no filler accounts, on four shared cores, with seed 7 and one run each:

| | Before | After |
|---|---|---|
| Outbidding payments, p99 | 19.5 s | 7.3 s |
| From a slot's start to finality, the worst | 1.0 s | 1.4 s |

This moves the limit and does not remove it. A flood that takes over three quarters of a core to validate brings the wait back.

## A second reading

It looked for lost data, double signatures and halts under the newest rules. It found no way to sign twice.

| What | Now |
|---|---|
| A program whose `nonce` entry aborts makes valid blocks, but ended every node that asked it, and again at each start if the node kept a transaction | The pool goes by `validate` alone, and the RPC gives an error |
| A node behind a signer saved the rounds before each draft. With a lost chain, that replaced what its votes needed | Only votes and rejoining save |
| An expired transaction's watch stayed open while a lower nonce of its sender waited for room in the pool | The review goes on past that one |
| A node with no keys did not open its saved rounds | It does, if they are there |

**A node whose peers have pruned its chain** now says so. Our first test was that the head had stood still. That never fired, because such a node's keys go on authoring on genesis
while a quorum's heartbeats bear out the time. The node now asks its vetted peers for the block after F, once F has stood behind theirs for ten slots.
Both ways out, a copied chain folder and a peer with every block, were run beside a Kestrel that had joined without history, in a stall that needed the node's keys.

**Late subscribers** are only partly mended. While clients give way to a vote, a slice of 8 ms was followed by a rest of 120 ms, which every client had to wait out. Slices are now 1 ms there.
But `watch-flood --deep` still gave 98 to 179 ms in five runs, against 114 ms in one run before, with twelve nodes on four cores and a load average of 65 to 90.
A trace showed the process stalled for 40 to 110 ms at a time as each block came. Such a stall within a slice is also charged as the clients' work.

**The test of a huge answer** failed under load because its own peer took 16 s to encode the answer, and was dropped as silent. It now has slots of an hour.
