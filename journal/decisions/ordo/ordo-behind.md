# Ordo on a slow host: less gossip, and no pool

*2027-01-10.* This page describes Ordo's source. Kestrel's developers should not read it.

**The problem.** At 4,000 payments a second on a host that is half as fast, Ordo missed 72 prevotes of 73, and held each vote that it relayed for 81 to 356 ms.
[The rule](../speed/a-node-that-is-behind.md) is both clients'. This page has what it gains in Ordo, where Ordo departs from it, and what was tried beside it.

**The target was at most 5 missed, and these changes do not reach it.** They keep a slow node in step, and its relaying prompt.

## How it was measured

`bin/lab bench member --client ordo --rate 4000 --keys 1 --cores 3 --slot-millis 400 --seconds 30 --warm-up-seconds 20 --lead-seconds 8 --allow-late`, on a quiet VM of 32 AMD EPYC cores.
Six runs went side by side, on five cores each, and changed places between turns. Switches in three trial commits chose what was on.

| Series | Commit | Signatures | The host's wait for CPU in its three turns, s |
|---|---|---|---|
| A | `d3895b62f` | One by one, helped by other threads | 85, 190, 0.4 |
| B | `b3ce708a1` | [In batches](ordo-batches.md), a block's on the executing thread | 73, 197, 0.2 |
| C | `4c6343c80` | The same | 10, 2.1, 0.6 for the slowed runs, and 28, 0.4, 0.3 for the others |

In A and B the first turn gave no report in time, and in the second every slowed run missed every prevote. So only their third turn is shown.

## Less gossip

While the chain is busy, the node wants the offers of 4 peers and not 8, gathers those that it relays for 200 ms and not 50, and shows its bitmaps half as often.

| With no slowdown | µs a payment: A | B | C | Messages in and out, a second |
|---|---|---|---|---|
| Before | 381 | 318 | 357, 347, 326 | 1,200; 1,100 |
| **Less gossip** | 366 | 316 | 346, 334, 324 | 1,070; 855 |
| Also two sources of votes and of offers, and no offer onward | | | 325, 309, 298 | 910; 760 |

So it saves 2 to 15 µs, or about 3%. The prevote's median was the same within 6 ms, and so was a vote's hop.

**The last row is the prototype that had saved 11%, and we did not take it.** It saves 9% here, but only because emulated peers never depend on the node. A real peer cannot tell that a source offers nothing.
With 65% of members so silent, 42% of those that draw two sources would draw no live one, and a network of Ordos alone would carry a payment for one hop. It gained nothing at half speed either.

## No pool

| At `--slowdown 2` | Missed, of 72 or 73 | A vote's hop: median; p99, ms | Slowest prevote, s | µs a payment |
|---|---|---|---|---|
| A, before | 70 | 469; 1,880 | 8.7 | 293 |
| A, less gossip | 73 | 107; 364 | 30 | 308 |
| A, and no pool once behind | 50 | 53; 649 | 7.4 | 294 |
| B, before | 15 | 49; 242 | 3.2 | 293 |
| B, less gossip | 15 | 53; 204 | 1.3 | 287 |
| B, and no pool once behind | 59 | 23; 113 | 1.0 | 230 |
| C, less gossip | 73, 48, 73 | 196, 54, 28; 473, 236, 201 | 31, 4.4, 31 | 204, 292, 260 |
| C, and no pool once behind and validation waits too | 73, 58, 73 | 212, 25, 25; 213, 169, 147 | 32, 2.4, 31 | 196, 238, 244 |

At `--slowdown 3` every run missed every prevote. A node that has fallen into arrears checks no votes, so a low figure for its CPU is no gain.

- **With no pool an import took about 350 ms, and the round ends 380 ms after the announcement.** Fetching the body takes 50 of those. So the node was in step, and a little late for nearly every round.
- **Dropping the pool can lose.** In B a node that kept it imported in 250 ms, by its checked signatures and what little it could rehearse. So the first design (`a778b0d0e`) went, and Ordo now gives up its pool only once a transaction waits over T/2 to be validated.
  Validation has the lowest priority, so that shows that no core is free.
- **Five slow blocks is too late a sign.** By then 3 s of blocks waited, and the node had no slack to make them up. So one slow block that has waited for U/2 also begins a stay.
- **We first let every stay end on time,** so that a passing slowness could not trap a node in the slower way. Each return to pooling lasted 0.4 to 2.3 s, and left it seconds behind. A stay now lasts while blocks are slow even with no pool.
- **A stay ends early at half the size that begins one.** With one threshold, real nodes went in and out every 2 s while blocks hovered around it.

## What failed

Each was added to the last row, and none missed fewer than 50.

| Tried, in C | Missed |
|---|---|
| Starting the next import before the rules have fired | 73, 65, 73 |
| That, with a young generation of 32 MB | 73, 68, 50 |
| Young collections on one thread | 73, 68, 73 |
| One helping thread for V8, not four | 73, 72, 72 |
| Two sources, and no offer onward | 73, 68, 70 |

## Votes from timely peers

A peer that wants only reports is the last choice as a source of votes, and as a parent. A vote counts for its sender by how early in the round it came, so a fed node learns from its peers' own prevotes which are quick. A parent that is dropped starts from nothing.
**This is not measured.** The emulated peers are never laden, and we had no network large enough to form trees.

## On real nodes

These are **local figures,** one run each, with every node and the lab on six cores of a crowded machine whose load changed between runs. The preset is fast, and some Ordos were paused for most of every few milliseconds, for 45 s.
The newer build also has the batches and the new door, so neither pair isolates this page's changes.

**Within capacity.** A Kestrel, two Ordos of which one is of 0.3.0, a wallet's node, and an Ordo with a quarter of the keys that is made 8 times slower. Blocks hold up to 400, and 560 are sent a second, 10 of them to the slow node.

| The slow node | p99 and slowest while slowed, s | In arrears | Lost |
|---|---|---|---|
| 0.3.0 | 4.6; 12.0 | For 34 s | None |
| New | 1.5; 5.3 | Never | None |

It gave up its pool 2 s after it was slowed, tried it again twice for 2 s, and had it back 19 s after the slowness ended. Both records passed the checker.

**Past capacity.** Two Kestrels, an Ordo, a wallet's node, and two Ordos with 42% of the keys that are made 3 times slower. 1,600 are sent a second, 100 of them to the slow nodes. **All three runs failed** the check that every payment is finalized, and no other.

| The Ordos | Finalized, of about 152,700 | Called invalid | Never ended |
|---|---|---|---|
| The first design, with no batches, while other work took much of the cores | 80,229 | 31,758 | 40,733 |
| 0.3.0 | 124,888 | 9,721 | 18,124 |
| `068df7150` | 152,715 | 3 | 1 |

Only the last four were traced. The slow nodes refused each as busy for 10 to 25 s, and took 4 to 6 s over most answers. One was never accepted. Two were accepted 24 s after they were first sent, which is about the end of their era, and were called invalid within a second. The fourth was accepted behind one of those.
A door refuses so short an era only while it finds the backlog long, and a node with no pool sees little of the backlog. We did not test whether that made the difference.

## What it costs

- A member that has no pool does not know of payments that other nodes have accepted. Its next nonce counts them only if a peer keeps a copy (R5.8), and its door sees only its own clients' queue.
- It fetches each body with its block, which adds a round trip to that block's hop through it.
- On a busy chain a payment that only Ordos relay waits 75 ms longer at each hop, but for its first and its last. That is by arithmetic.

## What stands in the way

**One thread executes a block.** With no pool the node used 240 µs a payment of the 375 that its three slow cores give, but that thread needed 350 ms of each 400.
At full speed the same import takes 110 ms, so half speed costs three times. On a crowded machine that thread waited for a core a third as long as it ran, though cores were idle: each pause wakes all threads at once.
To miss no prevote it must take under 300 ms. At a third of the speed it took 450 to 650, which only running a block's calls on several threads could mend.
