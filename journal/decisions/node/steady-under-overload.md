# Steady under overload

**The problem.** [Refusing early](refusing-early.md) ended the collapse, and missed most of its targets. At 4 C every answer came half a minute late. At 2 C, 0.7 to 0.8 C was finalized, with a p99 of 2.2 to 2.5 s.
A flood from many addresses got 4.5% of honest payments refused. With 600 validators, blocks swung between 99 and 4,000 transactions, and the network did not recover.

"Shared" marks one run on four cores of a machine whose load was 30 to 70. Trust only large differences there.

## The half minute was the lab's

A stream's one thread took 140 µs for each payment (shared), so it could offer about 7,500 a second. Offered 11,900 for a minute, it would end 35 s behind, which is what we saw.

| Cause | Cost | Now |
|---|---|---|
| Signing in Java | 37 to 52 µs | The native library takes 8. Validators sign with it too |
| Deriving each sender's key at its first payment | Two fifths of the thread's samples, once the rest was gone | The keys of the genesis are used again |
| A system call for each request, on that thread | Not measured alone | Requests share writes |

We had also misread a stall of 9 s as the nodes'. The lab's links ran on virtual threads, and a stream that was behind never gave up the one carrier. The validators were simply cut off from each other.

## One count in place of two exceptions

A new address had 1,024 waiting, shared among the new, and so had one whose payment had been quick behind a long backlog. Both guessed from time what the pool knows at once: whether the backlog ranks ahead of a payment.
And each wallet's node gave those 1,024 anew, so many nodes made a long queue.

| Option | Verdict |
|---|---|
| Refuse an address only while its own payments are overdue | Not built. Twenty addresses at 4 C put in 5 s of work before any is overdue |
| Judge by the priority of the address's last payment | Not built. One put among its transfers shuts it out |
| Count only those that had a full backlog ahead, and drop the address's pace | Not built. Two starving puts a second shut out its 55 transfers after 8 s |
| Leave out of its count those that overtook a backlog that was full | `2b9ec395`. **Wrong:** 8% were still refused (shared). What had come while the backlog was short counted against it, once the flood had refilled that |
| Count those that had a full backlog ahead, beside its pace | **Chosen** |

The 8% were of `floods/many-addresses.toml`, cut to 102 s, and half of them were at an Ordo that had the first rules. The p99 was 10.5 s.

**That alone did not cure the flood.** In one more run (shared), half were refused, with a p99 of 46 s. That run was unwell besides: six blocks were backups', and the Ordo for wallets took nothing until 66 s, so one Kestrel had them all.
Its refusals began about 8 s after the wallets did. Their address also sends two puts a second, which rank with the flood, so we take it that 16 were then surplus, before the address had a pace. Once held, it stayed so.
So an address that is not held may now have more surplus, by a quarter of its other waiting ones, up to 64. In one run with all those wallets at one Kestrel, none was refused, and their p99 was 7.3 s (shared).
The outbidders, who also used the Ordo, had a p99 of 16.8 s in both runs, against 6.4 in the first.
A later run's record showed why: every slow one was sent to the Kestrel 10.1 s late, after the Ordo had not answered it.

## Room comes back evenly

A window opens when a block is finalized, and at 4 C that room is gone in an eighth of a slot. So payments travel in bursts, and latency goes in steps of a slot. When a slot is lost, two bursts merge and stay so: a double block, which is late, and an empty one.

A token bucket in each node would smooth that for one node, and be as many times too quick as there are nodes. So the bound itself dips by each finalized block, and recovers a quarter faster than the pace. That needs no count of nodes, and leaves room below the bound free at once.

The span also followed the least delay of the last 8U, which an overload raises: the queue lengthened itself. It now remembers 128U.

## Blocks follow the quorum

`Load` halved blocks down to 250, by the node's own lateness alone. So loaded authors built far less than the network carried, and idle ones built 4,000 from the backlog that this left, which cost slow voters two slots.

| Option | Verdict |
|---|---|
| Never shrink | On a short host it was no better: with an open node, 3.0 to 3.8 blocks were built a second, where 2 are wanted, and over half ran out of time. Shrunk, it was 2.0 to 2.7 |
| Go by the author's own recent imports | Tried before (`c00e7694`), with no gain. The slow voters are others |
| Cap every block at 5/4 of the pace, always | Not built. A step in the load would wait for seconds |
| Cap it so once large blocks have been slow for 3U, and keep a loaded node above 7/8 of the pace | **Chosen.** A crash is over sooner, and needs large blocks to catch up |

That pace is for each slot, so with a fifth of the slots lost the limit still fell round after round, to a sixteenth. In `fast/collapse.toml` on four crowded cores the time went on votes, which cost the same whatever a block holds.
Authors built blocks of 94 and finalized one a second.

| One run each, shared | Of 45,000, still waiting at 131 s | Blocks finalized by 70 s |
|---|---|---|
| Down to a sixteenth | 30,583 | 42 |
| Never shrinking. It failed the checker, for a pause of 14 s | 69 | 29 |
| Down to a quarter, an hour later, when the machine was less crowded. It passed | None from 96 s | About 120 |

So small blocks buy some finality for a great deal of throughput. The quorum's limit alone would not do, since it acts only when a block is finalized. **A loaded node now stops at a quarter,** as that limit does.

## A node that is itself the slow part

A cold wallet's node, offered 5,000 a second (shared), validated about 1,200. The network's backlog stayed short, so it refused nothing, and answers came over 30 s late: the queue was in the socket.

| Option | Verdict |
|---|---|
| Read thousands of requests ahead, and time them | Not built. Thirty such connections would fill the bound on bytes, and be dropped |
| Time how long every read has been full | **Chosen.** It costs no memory. Past U, or T/4 once refused, the address may have 512 waiting |

With 16 in place of 512, refusals in that staging came 7 to 15 s late. A node with a core to itself, offered 6,000, refused 2 to 5 s late, and took 130 to 1,280 a second (both shared). Cold, it could hardly refuse as fast as it was asked. **The 512 were wrong:** [they could shut the door for good](wallets-that-come-back.md).

## What ranks lowest

A queue that never empties starves its lowest priority, however short it is. `f1e18154` halved a held address's span while any payment had waited for two spans.
We built that for waits of 55 s among 600 validators, which then proved to be retries. Those accepted at once had a p99 of 3.4 s for transfers, and 4.2 s for other calls.
So it had little to gain, and would often hold such a network at its floor. We removed it with no run that compares the two.

## Figures

Three validators with 60 keys on two cores, and a wallet's node, offered 9,000 a second (shared). Once warm they finalized 3,160 to 4,020 a second, with a p99 of 1.5 to 1.9 s, one block a slot, and no build that ran out of time.
The first 5 s had a p99 of 4.2 s. We did not run the even room, the longer memory and the block limit each alone. [The results](../../../docs/results/overload.md) have the quiet machine's runs.

A first set of runs there was spoilt: its virtual cores waited 270 to 720 s for the host in each.

## What stands in the way

- **Fixed costs.** A validator with 0.75 of a core spent 0.3 on votes and messages, and 0.07 compiling, after over a minute. So C moved between under 1,700 and 2,400 with the machine's other work.
- **The JIT.** Twice in a node's first minute it warms vector code, and all nodes do so together, since each counts the same signatures and hashes. We saw waits of 2 to 5 s at about those counts, and did not trace them. A random count for each node is untried.
- **The floor of 2,048.** At 1,700 a second that alone is a wait of 1.2 s.
- **The onset.** 6,144 are taken before an address is held, which is 2.5 s of work at 2,400 a second. Fewer would refuse 4,000 a second that begin at once.
- **A node that refuses nothing** validates all that it is offered, and its notices then came tens of seconds late. Which thread falls behind is not traced.

