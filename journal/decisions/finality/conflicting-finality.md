# Noticing conflicting finality

**The problem.** A justification for a rival of a finalized block is the worst news that a node can get, and it was dropped as stale. D4 now asks for an alarm.

The obvious place, where consensus takes in a justification, would see almost nothing. Sync asks only peers that are ahead, drops what is at or below F before checking it, and
checks only against the current set. Consensus has forgotten the chain below F, so it cannot tell a rival from an old friend.

So `ConflictWatch` sits beside the store, and looks once a slot at three things:

- **What each peer's Status calls final.** If that is off our chain, the peer is asked for its justifications, from further back each time, since only the last set that both chains share can prove anything.
- **Justifications in any answer** whose target is already decided here. An answer does not name the set, so one signature is tried against each of the last 256 set ids.
- **Justifications that sync proved** above F, once F has passed them or their header is dead.

At most eight answers are examined in a slot, on a thread of their own, so a forger buys little work.

**The node carries on, and `/health` stays at 200.** Validators who have left can sign a rival of an old block at no cost. If that took every node out of service, the alarm would be a way to halt the network.

**A rival is no forger.** A peer that is ahead, on a chain that has since elected other members, shows justifications that fail here. Sync used to drop it, perhaps before it had been asked for proof. It now does so only if the justification names a quorum of our own members.

**What remains.** The simulator drives the engine alone, and so does not run the watch.
