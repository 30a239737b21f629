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

MANY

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

FIGURES
