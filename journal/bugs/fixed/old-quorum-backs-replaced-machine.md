# `old-quorum-backs-replaced-machine`: a quorum that had missed its own end kept a replaced machine sealing

**Found by** a tester of signing, as a lead. The simulator then showed it, and so did a tester of the core, on real processes at `2e2721c6`, where an honest key was slashed.

**How it showed.** A set precommits a block that changes over a third of its members. Some are cut off or stop before they learn that it is final, and one of those fails over to a standby in the new set.
When t of the old set meet again, the replaced machine seals until they have finalized that block, and its standby seals the same slots. Nobody is dishonest, and no disk or clock is wrong.

**Cause.** The spec's. S4 let t backers keep up a lease, since no round can end without some of them. A round of the next set can. Random runs never met it, since their sets differ by at most two keys.

**The first fix,** in `7cca5b06`. A change block that may be final **bars** a key until more than f of the set that it announces back that key too (S4). That set has then finalized nothing. Its newcomers' calls count, and they now call for every pending change block (S7).

| Other cure, by argument | Why not |
|---|---|
| Seal nothing past the lease at such a block | After a restart of all, keys resume only on a fresh block (S8), so the chain would halt |
| Wait a while, so that the old quorum finalizes the block first | A restarted quorum cannot, until it has that fresh block |
| Let any change block in the tree bar a key | One faulty author's made-up header would halt every restart of all. So a commitment that names one only loses its own sender's count |
| Demand that the next set's backers have the block in their heads | Members that restart on a rival fork would halt, as [they once did](../fixed/replaced-machines-back-each-other.md), even if the set stays the same |

**Cost.** None if more than f of the next set are among the backers anyway. Otherwise a stall at a change block ends only once that many of its keys run, and do not say `untrusted`.
We argued that the next set needed those keys in any case. That was wrong for keys that the block's own finality would make good, and two new halts are the price: if they are [ahead](restored-next-set-never-lifts-bar.md), or [wait for it to admit them](bar-holds-back-admission.md).
Nodes of `5d4a5efb` send calls too, and drop those that they do not expect with no penalty. But they call only for the set that authors their head's children. If that is a later set or another fork's, a newcomer of that version is not heard until it is upgraded.

**What that left.** Both take such a change of set, in that very round, and a second fault.

- A machine of the next set counts among the more than f though it has itself been replaced, until it reads the block that says so. That block must be of the old set's last round, unless the sealing key is no member or is left out.
- A pair's node does not hold the bar against its partner's draft, since with no peers it hears no calls. So the drafter must be sound, as with commitments.

**The second fix.** [The roll](../../decisions/signing/roll.md) lets keys resume with no block, so the table's first row became possible, and the bar is gone. A pair's node now holds its partner's draft to the whole rule.
The expected failure for the first case was wrong. With four members, and two that had not precommitted, its change block could not be final, so the seal that it forbade was safe. `CommitmentsTest.aMemberThatItsSetsLastBlockHasReplacedKeepsUpNoLease` replaces it with seven members. It fails with the bar.

**Test.** `HandoverStoriesTest.anOldQuorumThatMissedItsEndDoesNotBackAReplacedMachine`, and eleven vectors. Without the fix, the replaced machine sealed in 6 of its 10 tellings, and in 3 of them a slot of its standby's.
The tester's script then passed on real processes, with a Kestrel, an Ordo and a pair as the replaced machine, once each. Two more runs missed the handover. The tester got the same, and a restart of all at a change block with two newcomers of four recovered in 3 of 3 runs.
In 2,400 simulated runs whose sets could change wholly, 300 of them with pairs, crashes of many halted none.
