# An archive's history, and snapshots

**The problem.** An archive forgot a transaction's hash after 4,800 blocks, while it still served the block. One that had joined never got the blocks below. And the only way to copy a state was to stop the node.

**The index.** The recent one is in spans of 1,024 blocks, so that old ones go cheaply, and a search reads one key in each. Kept for ever, a miss would read 5,000 keys for each year, or 120,000 on the fast preset. So an archive has a second index with a single span. It begins near F and grows downwards, so an old archive answers for recent blocks throughout. The cost is that an archive writes each entry twice, which was not measured.

| For older blocks | Verdict |
|---|---|
| Execute from genesis beside the live chain | Gives old events too, but is a second node in one process. An operator who wants that runs one from genesis |
| Fetch them in the engine | One more fetcher on the consensus thread, for work that has no deadline |
| Fetch them downwards by hash, on the connections that joining uses | Chosen. Each block is proved by the one above, so no signature is checked |

Justifications are not fetched, since the sets of that time are not known on the way down.

| For a snapshot | Verdict |
|---|---|
| Hard links to the database's files | Quickest, but ties the file to one layout, and its taker must check every node |
| Pairs, with a proof of finality | Needs a checkpoint from before the snapshot, and a fresh one is always after it |
| Pairs and a header, as a head start for an ordinary join | Chosen. The join already repairs a state that is out of date, so a snapshot of any age or origin is safe, and no new rule of trust is needed |

## How fast an archive grows

The guide's 1.5 kB for each transaction was measured over 242,000 of them, on a small state at `25bae47e`. It is less now that most rows are stored as patches.
