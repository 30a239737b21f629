# Chain clocks that part

When wrong clocks have taken the chain into the future, nodes are "led": each counts slots on a chain clock of its own (B1, and [wrong clocks](wrong-clocks.md)).
Those clocks could only be pulled forward. `bin/lab sim --seed 2 --runs 30000` found seven runs in which finality never resumed, and all were on such a chain.

## Three causes

- **A member that was ahead never sent a heartbeat.** It went on making blocks, so its head never stalled, and it ignored the others' heartbeats as too old.
  Restarted keys need a quorum's heartbeats, so they stayed silent.
- **Two forks grew side by side.** A member three slots ahead has the longer fork in its own eyes. The others cannot count its last three blocks yet, so theirs is longer for them.
  With six ranks, a small set fills every slot on both forks, and the split never ends.
- **A node with an empty disk stopped fetching.** This was Kestrel's own bug. It fetched bodies up to 80 blocks past its head, but blocks of future slots do not move the head,
  and justifications can be 128 blocks apart. It now counts from the last block that it executed, as far as a justification vouches for the chain.

## The rule

While led, a member now beats whenever finality stalls, and holds heartbeats of any slot from the last finalized block's on. It sets its clock to the slot that more than f members have reached,
forward as before, and now also back (S7).

We had thought that going back needed evidence that cannot be replayed. It does not. A node keeps only each member's latest heartbeat, and goes back only after five slots of stall, when every led member
is beating. So a replayed heartbeat counts only for a member that cannot be heard. To move the clock, a stranger would have to cut the node off, and it is pulled forward again when the cut ends.

Our first version went back only from more than five slots ahead, because a held heartbeat can be four slots old. Then we read the other failures, and two of them had a gap of three.
The limit is now one slot. Going back needlessly costs a few slots, on a chain that is stalled anyway.

| Rules | Runs of seed 2 | Finality never resumed | Other promises broken |
|---|---|---|---|
| Before | 30,000 | 7 | 1 |
| With the new S7 | 30,000 | 0 | 1 |

A rule change alters the rest of a run, so this compares rates, not the same seven runs. The bug in fetching was mended after the second row, and has a test of its own.

## What is left

The other failure is run 14615 in both rows. Five nodes with room for four peers each were all connected to one another. A sixth, with no key, was turned away for ever, and so never caught up.
It needs a network in which no node at all has room. N5 has since given a newcomer the place of the newest caller.
