# Ordo under a backlog

This page describes Ordo's source. Kestrel's developers should not read it.

## The problem

Kestrel collapsed under overload because its work for each head grew with its pool. Reading Ordo showed the same loops.

| Where | Work for each head or block | Now |
|---|---|---|
| `BuildingOrder` | Copied every sender's run, and made two heaps of them, inside the author's 83 ms | `fronts.ts`: at most 4,096 senders are put in order, and the rest are read from B-trees as far as needed |
| `Pool.moveHead` | Three scans and a sort of the whole pool | Indexes of reports and of last blocks, and a rotation that looks at up to 4,096 senders |
| `Weakest` | Made anew after each head, while the pool was full | Kept, since a gap's standing no longer depends on the count of heads |
| `Review` | Every kept sender after each head and each finalization. What a full pool had dropped was validated again each time | What changed, some of those that wait, and a few of the rest in rotation |
| `Fates.blockHolding` | A bisection of old states for each late copy | The last 16 blocks' hashes first |
| `Executor` | Halved its blocks at the same moment as it began to shed intake | Sheds after 2U, and shrinks after 6U |

`backlog.test.ts` counts this work, and was run on both versions.

| Count | Before | Bound now |
|---|---|---|
| Entries read for a block of 500 and its head, with 30,000 pooled | 30,000 | Under 15,000 |
| Records read at a head, with 20,000 kept and on their way | 20,000 | Under 1,000 |
| Validations at a head, with 12,000 kept and room for 2,000, on the default preset | 12,000 | Under 5,000 |

## Options for the builder's order

None but the last was built.

- **Only the best few thousand senders,** as Kestrel's prototype did. It loses X11's fairness: the sender with fewest pooled, and the best for the last places, can be anywhere.
- **Four B-trees for every sender.** Each payment would cost every node eight operations on them, though one node in 600 authors a given block.
- **B-trees that are brought up to date only when building.** A node that seldom authors would then sort its whole pool in its slot, as before.
- **Chosen: B-trees only beyond 4,096 senders.** A calm pool never touches them. A test shows that the order is the same wherever that line is drawn.

## What it costs

With more than 512 waiting senders for each second of a U, one whose funds arrive is offered again after a few heads, and not after the next. One that the pool drops is still offered at the next.

## The door

`door.ts` follows the guide to R5.1. As its second reader we found that the first text could not work on a node whose own intake is the limit.
An Ordo that served wallets took 450 of 1,000 payments a second, so its pools stayed nearly empty while requests waited for 23 s in its queue. No backlog would ever have shown that.
R5.1 now also lets a node refuse a request that has waited unbegun. The cause of the 450 is in [Ordo's threads](ordo-threads.md).

## Networks

On five cores of a shared machine with a load near 90, on the fast preset, with the threads. Each is one run, with seed 1, and passed the checker. C was not searched for, so these are not multiples of it.

| Network | Offered a second | Finalized a second | p99 of the accepted | p99 of a refusal | p99 from 5 s after |
|---|---|---|---|---|---|
| Two Ordos with 300 keys each, and an Ordo for wallets | 800, then 4,000 for 22 s | 1,278 | 1.13 s | 0.20 s | 0.81 s, and none refused |
| An Ordo and a Kestrel with 300 keys each, and an Ordo for wallets | 800, then 5,000 for 22 s | **31:** [an open bug](../../bugs/open/refusals-fill-ordo.md) | Unbounded | 4.4 s | 1.03 s, and 1.2% refused |
| An Ordo and a Kestrel with three keys each, doors open, and the load sent to Kestrel | 1,000, then 12,000 for 10 s | 3,602, with about 60,000 waiting | 19 s | None | Drained 23 s after |

The first network at `7cca5b06` took 450 of 1,000 a second, with waits of 23 s, and had not recovered when its run ended. That run offered 6,000 for 30 s.
In the last row the backlog stayed with Kestrel or the lab, and Ordo's pool held under 5,000. **So a full Ordo pool has been shown only by the counts above, and not in a network.**

## What still grows with the pool

- `Offers.onUnit` visits every offer once in each U, and `Pool.priorityWithin` sorts the ready ones once in each U while the node sheds.
- `Pool.settle` and `submit` walk one sender's whole run, which may be 8,192 long.
