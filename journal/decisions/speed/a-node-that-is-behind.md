# A node that is behind, and a round under a slot

*2027-01-10*

**The problem.** [On 600 validators](../../runs/where-the-time-goes.md) at 4,000 payments a second, members on slow hosts missed nearly every prevote. They spent about half of their time on pooling and relaying payments that they would never author.
A quorum needed some of them, so rounds outlasted slots, and blocks queued. They also held up the votes that they relayed.

## The options

Only the last was built. The reasons against the others are argued, and not measured.

| Option | Verdict |
|---|---|
| Shed whenever a block has waited for U/2, as before | It has no memory. The node pools again as soon as one import ends, and the next is late again. It stays, for nodes that catch up |
| Shed whenever imports are slow, whoever is ahead | Heavy blocks would empty every honest pool, and give a faulty third the slots |
| Shed when more than f members have voted first, as "not able" did | A faulty third that votes at once, and one quick honest member, would put all the rest behind |
| Go back to pooling as soon as imports are quick | They may be quick only because it stopped |
| **Shed when half of the members have voted first on five blocks of eight, and stay so for a time that doubles** | Chosen: [the guide](../../../spec/policy/behind.md). It replaces the rule for "not able", and needs no new message |

One measure, a block's wait, now decides whether a node gives way, is behind, or is overdue. The thresholds for giving way and for arrears are unchanged.

## What we got wrong first

- **We had peers take a node that is behind last for everything.** What it pools for a wallet's node leaves it only by its offers, so that would have held those payments back. It is last only for votes, and as a parent.
- **We exempted every peer that asks, and no more.** In a small network the wallets' nodes ask most members, so nobody would shed. A member that is behind now gives a distance of 1, and they turn to others.
- **We let it apply on any slot, and to any blocks.** With slots of 6 s a restarted member would not have pooled for 48 s, and with small blocks there is nothing to gain.
- **We let a hub with no root at all keep its children.** Their precommits would have had no way up, and they judge a parent only by prevotes. It needs one root.
