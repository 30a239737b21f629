# What a member can make of its slots far ahead

**The problem.** Since early blocks became live (B4), a member can seal blocks for as many later slots as it likes, and vote in
as many later rounds. Kestrel's limits each had an exception for what is built on or voted for, and one member could supply
both. We found four ways by reading, and staged two with `bin/attack NAME --short`, once before and once after.

| Way | Before, at `68c9c0a` | Now | After |
|---|---|---|---|
| `rivals-with-children`: each of 200 rivals for one slot has a child far ahead | 200 relayed | An early child brings in no parent | 2 |
| `future-chain`: one prevote names a chain of 60 blocks far ahead, and nothing is signed twice | 60 relayed | Such bodies wait until more than f members back them | 0 |
| A vote in each of many later rounds names one more rival | Not staged | A round above r+1 exempts nothing until more than f members vote in it | |
| 8,192 early headers of 72 kB each, with a full echo and announcement | Not staged | Early headers wait once the tree holds 4 MiB of headers | |

Ordo relayed three or four blocks in each attack. A relayed block is also stored, and executed if its parent is valid.

**Why more than f.** A node needs a block's body only to vote for it or finalize it. A ghost has t supporters, of whom at most f
equivocate, so more than f name it or a descendant. Asking for t would also do, but a node with a slow clock would begin to fetch later.

**An option not taken.** Charging the sender for these blocks would not help: once one node relays them, honest peers are the senders.

**What remained.** In a long stall every past slot of a member is open to it, at four blocks each. An unexecuted block may also
announce made-up authors, which opens every slot since F to 32 blocks. [Budgets](../../bugs/fixed/stall-fills-disk.md) now bound those headers, and [their bodies](../../bugs/open/stall-grows-without-bound.md).
