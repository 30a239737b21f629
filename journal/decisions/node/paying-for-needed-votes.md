# Paying for votes that the node needs

**The problem.** A cold `fast/cost.toml` on four cores once carried 4,146 payments a second and once 2,500, with [a change to the door](wallets-that-come-back.md#refused-once-for-ever) in between. We had put that down to the machine.
And since a refusal counts as infinite, we wanted to know whether the door refuses what the chain could carry.

All figures are single runs on crowded cores. Trust only large differences.

## The trace

`d0e2cd2ae` did it again, on three cores and on four. The node with 599 keys finalized each block 0.2 to 0.6 s after sealing it. The other two got its blocks later and later, by up to 9 s, even blocks of nine payments.
They imported one every 0.7 s. That is the time in which a peer pays for one round.

| | ms of priced work a second |
|---|---|
| What a peer may cause (N4) | 100 |
| 600 members' votes on slots of 400 ms, at 60 µs each | 180 |
| Half of them, which is what each of two sources brings | 90, and its messages and payments besides |

A peer in debt is not read, and its blocks wait behind its votes. So that network was always at the edge, and a few more messages tipped it over. Only a parent in the trees had a discount.
It can befall any node with one or two sources of votes: one behind a sentry, a wallet's node with one peer, or the neighbour of a node with many keys.

The door then did as it should. It saw payments unfinalized for seconds, and let in a few thousand for each such wait. **So it did refuse what the chain could have carried, but the fault was not in the door,** nor in `39a719732`.

## What changed

| Option | Verdict |
|---|---|
| A larger allowance | Not built. It would depend on the set and the slot, and every stranger would have it |
| No charge for a vote that seems needed when it comes | Not built. One member could have thousands of rival votes checked at once, for nothing |
| Give the price back once a vote proves good, new, and within a round of the node's own | **Chosen** (`4d7460045`). The set and the rounds bound those |

Wallets that were refused came back within a second, up to 36,000 times a second, and the RPC threads took over half a core. What is refused again is now asked to wait 2U to 4U (`245d85c9c`).
The long queue holds 3U of work, so it does not run dry meanwhile. The price is that such a payment is up to 3U later once the overload has ended.

| A cold `cost.toml` on four cores, offered 4,000 a second from 30 s | `d0e2cd2ae` | `b25d0309` |
|---|---|---|
| Finalized a second, in each 10 s from 40 to 90 s | 2,082; 1,797; 1,326; 2,971; 404 | 2,980; 2,896; 3,094; 3,788; 3,513 |
| The longest from a block's seal to its arrival, s | 9.2 | 0.45 |
| Tries a second, from 40 s | 15,000 to 36,000 | 10,700 to 11,600 |

The second also has [warm lanes](../speed/lanes-that-stay-cold.md) and others' changes of that hour, and we did not run each alone. Neither record was checked, and neither run carried all 4,000: the lab shares those cores.
A run on three cores with no start cache, beside a build, collapsed with the changes too.

## Does the door refuse too soon?

This is by reasoning, from the [run of 600 validators](../../runs/where-the-time-goes.md#trees-beside-the-mesh-on-one-set-of-hosts-ec684f290-seed-7604) that refused 36% at least once. The records of that and of `till.toml` were not kept.

- An address is first refused at a backlog of 3 s at the best recent pace, or 6,144. At 4,000 a second that is a wait of 1.5 to 3 s, so a p99 of 1.3 s is lost before anything is refused.
- **After that it refuses more than the excess.** The excess there was 13%. A held address has every new payment refused until the backlog is down to about a second, and those that come back then get in.
- A gentler hold would lower the share, and lengthen the wait of the accepted in every overload. It could not turn a miss into a pass, so we left it.

## Speculating behind a backlog

In `open`, each new head had 2,400 payments tried again, while loaded authors put 600 in a block. Now, when a head leaves over a block's worth behind, only as many are tried as it held, and at least a quarter of a block (`a6e028580`).
In one run with two validators of each kind, that thread took 49 and 59 ms a second, against 97 and 99. The network carried no more that we could see.
