# `keyless-signer-misses-standby`: a pair kept what it had read of the chain in memory

**Found by** a tester of signing, at `5d4a5efb`, on real processes.

**How it showed.** A signer ran without its key during a failover. With the key back, in a split, it resumed and sealed beside the standby. The same was known of nodes that had both joined, or had met 2,000 other claims first.

**Cause.** The spec's. A node remembered which blocks some signer had been shown, and not which had been read for this log.

**Fix.** The backlog in memory is gone. At every start a node goes down its stored chain, from F to where the signer's log left off (G13.1). Until that is done the key is unchecked, and neither resumes nor seals. If a header is missing, it stays so until its own claim is final.
The same happens when a log comes to be trusted within a run, since one standby's withdrawal says nothing of the next.

| Other cure, by argument | Why not |
|---|---|
| A node that lacks a header takes the log's trust | It can show no evidence, so a faulty node could do that at will |
| Hold up all keys until the backlog is read | A new key's reaches down to block 1, so a rotation would silence the old key. Only the first 1,024 blocks hold up the node |

**Cost.** Each connection to the signer reads about 64 stored headers. A pair whose nodes have both joined needs `history trust` in a stall that needs its key, as a single node does. No message changes.

**Test.** `PairClaimsTest.soIsOneThatRanWithoutItsKeyMeanwhile` and the three after it, and `PairStoriesTest.aSignerThatRanWithoutItsKeyLearnsOfTheStandby`.
