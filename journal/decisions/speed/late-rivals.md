# Waiting for a late rival

**The problem.** With clocks 100 ms apart and syncs of 10 ms, the fast preset missed its p99 of 1.6 s. We had blamed the syncs, and rounds that queue behind them.
The logs of ten mixed nodes showed otherwise. Rounds that ran back to back took only 0.30 to 0.35 s, and the slow payments came with a round that finalized nothing.

An author was a little late, so its backup made a block too. The backup's region prevoted that, and the others the first author's. With a third of the keys in each region neither had a quorum, and the block was final after 1.1 to 1.4 s in place of 0.55.

| Option | Verdict |
|---|---|
| No backups | An empty slot brings no votes, so the dead stay heard. With 30% down, three empty slots running would follow about one fault in 16 (by arithmetic) |
| A backup after 350 ms or more | Its block would reach the next author too late, and fork with that one's. Not run |
| Fewer syncs, or finalizing beside the next prevote | Shortens a round, which was not the limit. Not built |
| **A backup after 300 ms, not 200 or 250** | Chosen |
| **A prevote waits for the rival** | Chosen |

## The wait

A block that passes an author over is prevoted only when the next window opens. And no block is prevoted while a better one is being executed. Both are [policy](../../../spec/policy/blocks.md), and apply only where a slot is shorter than U.
When the first author really is dead this costs about 0.1 s, for the two or three slots in which it is still heard.

The first half alone, in Kestrel alone, with a backup after 200 ms. One run each, of ten nodes on ten cores:

| | Rounds lost in 45 s | p99, s |
|---|---|---|
| Without | 4 | 1.70 |
| With | 2 | 2.17 |

So it halved the lost rounds, and did **not** show a better p99: in one slow spell the first author's block came after the wait had ended. Those cores were nearly full.
The second half came from real hosts, where Ordo held a block for 150 to 700 ms before it had imported it. It was not measured alone.

## The width

On 15 real hosts, 80 mixed nodes at 1,000 transactions a second had a p99 of 2.39 s with a backup after 250 ms, and 1.50 s with 300. That is one run each, with one build and seed. Forks feed themselves, since a node that imports both blocks is then late with its own.
