# Routes say which full nodes relay

**Problem.** Two faults had one cause: a full node did not know whether anyone depended on it.

- A validator whose only peers were default full nodes never voted, since those did not follow votes.
- Every full node took every transaction. Offers were 91% of a full node's messages in a simulation of 3,600 nodes. In a trial, taking only blocks saved 38% of its cores and 83% of its packets,
  but 15 of 1,800 simulated payments then missed two blocks, probably because their wallets' nodes had no peer that passed them on.

## Options

| Option | Why not, or why |
|---|---|
| Every full node follows votes | Mends the first, and makes the second worse |
| A full node relays if a peer has proved a member's key | With 600 members among 3,600 nodes, 99% have such a peer. And it fails with two full nodes in a row |
| A node relays if a peer wants votes from it | Needs no message, but two relaying nodes then keep each other relaying for ever |
| Ask every peer to relay, with a count of hops | By our estimate 6% of full nodes have under two members as peers, so each ring wakes 1.5 more nodes that ask all of theirs. A few wallets wake the network |
| Ask three peers at random, with hops | Not certain: a hub with twenty leaves and one way up is missed |
| **Each node tells its distance from a well-connected member, and asks along it** | Chosen: N13.1 |

Only the chosen one was built. Three things keep it safe.

- A node that is only asked asks none but nearer peers, so there are no rings.
- A node that knows no way relays. So does every node when rounds stand still, since no member is then central. The worst case is the earlier behaviour.
- Only a vetted peer's distance counts, and a node whose payments are left out asks all of its peers.

A peer that does not know the message counts as asking, so full nodes begin to rest only as their neighbours are upgraded.

**Wrong guesses.** The first draft had a central member ask its boot nodes, for the sake of large groups of validators behind sentries, and had every keeper of copies relay.
In the lab no full node rested at all: each was someone's boot node, and wallets' nodes prefer non-members as keepers. Now a member without discovery is central only if it reaches a quorum directly,
and a keeper relays only once the owner of its copies has gone.

That second change lost payments. A keeper rested again 20 slots after the owner had gone, and a copy whose account was funded later was then offered to nobody.
Any ready transaction that has been pooled for two slots now makes a node relay. So keepers also relay while blocks are full.

**What it costs.** A resting node has not pooled what other nodes accepted, so the first next nonce that it gives counts only the chain and its own records. Being asked for one makes it relay.
Any stranger can make a node relay, and up to three more at each hop. Nine or more validators behind sentries, with discovery on, think themselves central, and ask only after each stall of five slots.

**It exposed another fault.** The new messages changed the simulator's draws, and one run with pairs then stalled. A hung partner held the pair's position back while the sound node followed two short sets.
When the partner became absent the position leapt, and the signer took that for an absence of the key, which could then not seal for 20 slots. The signer was mended, and the run left as it was.

## Later: a queue woke every full node

A quiet full node took 0.07 cores in one run and 0.19 in another. On real hosts, all resting nodes began to relay after any slot with a backup author, at twice the cores and three times the bytes.

A ready transaction that had been pooled for 2U gave a node a need for 20U, so that a kept payment always has a way out. But a lost block returns its transactions to every node's pool, and the queue that follows keeps some there for 2U.
Now one that came back from a block, or came by gossip from a peer that does not ask, counts only once blocks with room have left it out for 5U. A kept payment counts as before.

We rejected counting only while blocks have room: at 90% load they seldom have, and a kept payment would then wait without end.

At a network's start, full nodes relay for about the first 40 s, since nobody knows a way yet. We left that.
