# Heartbeats take every path

## The problem

A heartbeat had four routes: to all if it was the node's own, to all while at most 16 were held, up the trees, and to peers that wanted its member. A fifth, asking for missing members, was to repair those.
Nobody wants anything from a sentry while it has three members as peers. So past 16 keys, a hidden validator's heartbeats stopped at its sentry. Its claim then had Claims, which the sentry passed over because a heartbeat carried it.

That gave [three](../../bugs/fixed/hidden-keys-never-return.md) [halts](../../bugs/fixed/hidden-heartbeats-never-leave.md) [for good](../../bugs/fixed/site-never-votes-again.md), and [second signatures](../../bugs/fixed/hidden-twins-sign-twice.md).
Votes take the same paths and had no such fault, because bitmaps show each peer what it has missed. Nothing does that for a heartbeat.

## The options

Only the last was built. The others were weighed on paper.

| Option | Against it |
|---|---|
| Ask every follower for missing members | It needs lagging finality, and one peer in each U. Whoever holds one twin's heartbeat misses nothing |
| Send an asking peer's heartbeats to all | It crosses one hop. A node behind a signer, or a second relay, needs another exception |
| Send to all only the silent keys' | Admitted keys' heartbeats vouch and back, so a stall needs them too |
| Show short ids, and fetch | About a twentieth of the bytes. But it is a new message, which older nodes lack, and a round trip more at each hop of a twin's answer. It can be added as a way to *know* that a peer has one |
| Send to resting nodes too | Routes already join every key to the members (N13.1). In an overload, 3,000 idle nodes would be sent, and check, 600 heartbeats in each U |
| **Send every held heartbeat to every follower that is not known to have it** | Chosen. The bytes, below |

Passing over a carried claim stays, and is now sound. Asking for missing members stays only for peers of 0.3.0 and older, and goes to every follower in turn.
Challenge and Claims cannot go to all, since nobody can check them. They now draw one of their three peers among all, as the code's comment had wrongly said that they did.

## What it costs

A heartbeat has 169 bytes. A healthy network sends none, but for restarted keys and folds. In a stall every running member sends one in each U.

| In each U | Bytes | On the fast preset |
|---|---|---|
| One link, one way, with 600 beating | At most 101 kB | 0.8 Mbit/s |
| The same, if 199 of them sign all that they can. Six of a key go out in a U | At most 270 kB | 2.2 Mbit/s |
| A node with 27 peers, and one with the most, 55 | At most 2.7 and 5.6 MB | 22 and 45 Mbit/s |
| The last, with those 199 | At most 15 MB | 119 Mbit/s, so its links congest, and heartbeats wait |

None of this depends on how many full nodes there are. The simulator at scale, in a stall of 399 running members and 300 full nodes, gave these for each slot of 6 s
(`bin/lab sim scale --validators 600 --full-nodes 300 --offline 201 --rate 1 --slots 8`, one run each):

| A mean validator | Before | Now |
|---|---|---|
| Bytes of heartbeats received | 223 kB | 1,424 kB |
| All bytes sent | 538 kB | 1,602 kB |
| Signatures of heartbeats checked | 398 | 398 |
| Modelled CPU | 108 ms | 173 ms |

It was not run with 3,000 full nodes, nor on real processes at that size. A caller that sends a Challenge to every member makes all beat, and so causes the same traffic among the nodes that relay.

Who has which heartbeat was a set for each peer and key. It is now one bitmap for each heartbeat, so a push with nothing new costs no lookup for each peer.

## How it was checked

The simulator had sentries, and had many keys, but never both. Its `sites` now have up to 660 keys, with private meshes and signers. Under the old rule, 11 of the first 60 such runs never finalized again. Under the new one, those and 40 more all did.

## What is left

- An older sentry still keeps its validator's heartbeats back. Upgrading it ends that.
- Challenge and Claims still have four hops, and Claims 16 values in each U. Neither binds a member's own claim.
