# Proving that a block is new, without a clock

*Its limit on seals is superseded by [which clock to believe](confirmed-time.md), and its last section by [hearing a twin](twins.md).*

## The problem

A node that restarts stays silent until a block made after its start is final ([coming back](coming-back.md)). The first
version decided "made after" by comparing the block's slot with its own wall clock at start. With a clock one minute slow, an
old block passed for a new one. Both clients then voted again in a round in which they had voted, and answered with a lower finalized
block than before. The clock had to be wrong for 1.3 s. A clock before genesis also made any log trusted.

The opposite error stopped the chain: four of ten validators an hour ahead for 2 s voted for a block of the future, which the other six
could not count for an hour.

## Options

These were settled by argument. What the simulator then found is in [wrong clocks](wrong-clocks.md).

| Proof of freshness | Why not, or why |
|---|---|
| Peers' clocks, or their finalized heights | A claim, and no proof. Every clock may be wrong at once, and peers may lag or lie |
| A quorum signs our random value, with its position | Fast, but the argument fails across a set change: the old set can honestly stand still while the new one has moved on. After a mass restart each of 600 signatures must also cover 600 values, about 3 MB a copy |
| The author signs our value beside its block | One lying author can do that for an old block |
| Our value in a transaction | The host does not know the program's format, and a fee needs an account |
| **Our value in a header** | Chosen. A hash needs nobody's honesty, and the old safety argument stands word for word |

A validator's value rides on its signed heartbeat, so a header holds at most two for each member. A full node has no key, and flooding
unsigned values would let a stranger crowd out everyone else's. So each node hashes the values of its peers into one (spec N12), and spam costs
the chain nothing.

**Launching** needs no special rule in principle, since a new network is a restart of everyone with trusted logs. But somebody must say that the
logs are new. A setting or a flag would stay in a unit file, and trust the next wiped disk. So it is a folder beside the genesis file, which
each key can use once and which the node removes at the first finalized block.

## The future

Three changes keep one wrong clock from costing an hour.

- An early block is live, so votes for it count. It just cannot be the head.
- The log keeps each slot that it sealed above the finalized one, and not only the highest. A slot in the future bars only itself.
- A key seals at most three slots beyond what its head and its timer explain, unless a quorum's heartbeats agree on the time.

If a quorum's clocks are all ahead, nobody can tell that from an outage, and they finalize blocks of the future. Refusing those afterwards would halt the
chain, so a finalized slot leads the clock, which then runs slow until true time catches up.

## Wrong guesses

These were dropped on paper, before anything was built.

- We first moved a led clock by whole slots. A node 500 ms slow could then see one block finalized "early", and would run 5.5 s fast.
- We first let more than a third of the heartbeats justify a far slot. That is exactly four of ten.
- A foreign vote was to renew the challenge each time. It is not needed: an earlier run is covered by the first challenge, and a twin that is running now gives itself away by naming a fresh block.

## What it costs

A key that has restarted authors nothing until it is voting, or hears a quorum's heartbeats. So a side of a partition on which every node has restarted makes no blocks, which
one scenario had relied on. Asking only for a third of the heartbeats would mend that, but four of ten nodes restarted an hour ahead would then seal in the future, and blocks that cannot be finalized are worth little.

## Twins that hid each other

The attack `twin-key` later got through in two runs of six. A key signs one heartbeat a slot. Two twins that started just before a block had both spent theirs on an old head, and both rejoined when that block
became final. From then on they cast the same votes, with the same deterministic signatures, so neither saw anything foreign until they sealed different blocks. A key now comes back only after it has sent a heartbeat that names a fresh head, which costs it a slot in just that case.
