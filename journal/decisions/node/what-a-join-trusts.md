# What a join trusts

**The problem.** A quorum finalized a block with a wrong root, and every Kestrel halted, as D3 asks. Then `kestrel join` fetched the state of
a later block, and the new node carried on along the bad chain. With a planted bug at block 12 and a halted Kestrel among its boot nodes, the first
version printed "Ready to run from #25" and nothing else. A join checked only signatures, and Kestrel exists for the day when those are not enough.

| Option | Why not, or why |
|---|---|
| Execute every block since the checkpoint | That is syncing, and needs a state that peers have pruned |
| A "diverged" flag in Status | It changes the wire for both clients, and any stranger could then stop any join |
| Refuse if a Kestrel peer's finality stands still | The same: a claim is free. It would also wait several slots in every join |
| **Execute the blocks at which Kestrel peers stand, from their witnesses** | Chosen. A peer only says where to look. The block is tied to the pivot by hashes, and the verdict is our own |

A peer that is merely behind costs at most 33 witnesses, so the join does not wait to see whether it stands still. Conflicting finality is treated alike: a peer whose
finalized block is off the pivot's chain must prove it from the checkpoint, or is ignored. The same case now stops with the block, the rule and both roots.

**Two things that were wrong besides.** A checkpoint at or below the node's own set was accepted unread, whatever its hash. And a peer whose justifications failed was
disconnected as a liar, which is just how a peer on a rival chain with another set looks. It now stays connected for the comparison.

**What remains.** The join sees 12 peers, and none of them may be a Kestrel that has diverged. So the first defence is the checkpoint, which
`kestrel checkpoint` refuses to print from a node that has diverged. A checkpoint taken after the bad block is the operator's decision to accept it.
