# Keeping what a vote needs with the vote

*2027-01-05*

## The problem

A key cannot take a vote back, and a vote counts only if someone has the block that it names (F3). The vote was in the signing log, and the block in the chain database,
which the guide told operators they could delete. A review cut off four of ten keys, let them prevote their own block, and deleted their chains. The round could never end, and no command helped.

The simulator had never lost more than f chains. Once it could lose any number, it found the halt in 10 of 200 runs (`--only lost-chains,partition`, seed 1, first at run 42).

## Options

| Keep with the log | Verdict |
|---|---|
| The headers that own votes name | The review's suggestion, and enough for its example. But if a quorum prevoted a block and all of them lose its body, nobody can precommit it or vote past it. The simulator found that stall with no partition at all |
| Those headers, and their bodies | Still stuck if one of the members that completed the last round is away: the others' logs no longer add up to a quorum there, and they cannot enter this round |
| Nothing, and let a vote for an unknown block stand for F after a timeout | Unsafe. The block may have been finalized on the other side of a cut |
| **All that a restart already kept: two rounds of votes, their blocks, and the position** | Chosen |

So no mechanism was added. The save that came before each vote moved from the chain database to the folder of the signing log (S3.2), and the chain database lost its one record that was not about the chain.
With that, 400 runs of `lost-chains,partition,crash,deaths`, which lose 4,300 chains, all recover.

## What was easy to get wrong

- **The position must wait for the chain.** A node that enters its saved round with a lower F cannot place the last round's votes. Its estimate is then too low, and it may vote against a finalized block.
  We first meant to drop the position, and let the saved votes bring the node back by Jump. But a round that was completable did not then stay so once F had moved past a faulty member's precommit. So F's number is saved too, and the round is entered when F reaches it.
- **One save can be larger than memory.** After a stall of two hours the next vote names 1,200 blocks. They are written in records of 4 MiB, to files that are deleted whole once finality has passed them, so nothing is ever copied to compact.
- **A killed process leaves unsynced records** that the next one reads, takes for saved, and does not write again. Opening now syncs them.

## What broke it

Someone who had written none of this found three more halts on real processes. All three were the spec's.

| Halt | Cause | Cure |
|---|---|---|
| Two faulty members of ten, and no loss at all | One site left a round, and F then moved to a rival of that round's ghost. A faulty precommit for the rival's child made the round incompletable, so a site two rounds behind could never follow | Settled prevotes also make a round completable (F4). A block that t prevotes oppose cannot be finalized in that round |
| One lost chain | The only node that had seen a set end voted in the next, and lost the justification. Its key could not vote in the old set again | That justification, and F's, are saved with the rounds |
| One lost chain, and a faulty vote | A saved dead header named an old finalized block as its parent. With F back at genesis it was checked, and discarded | A saved header waits until it is dead again |

We had seen the first coming, as the list above shows, and cured it only for a node that restarts. The lesson is to state the property: a completable round stays so.
`FollowingRoundsTest` holds random rounds to that, and fails at its 165th under the old rule. Jumping to the round of any justification would have been unsafe, since a justification may name a block below the round's estimate.

The simulator had missed the second because it always spared some node that had *finalized* every block. Now it is enough that some node has saved them, and a chain may be lost just after a vote.
We first saved only the handover's justification, reasoning that within a set the saved votes would finalize F again. The same person showed within minutes that one faulty member can prevent that, so F's is saved too.

## What it costs

A validator writes each body twice, about 300 kB a block at 300 transactions a second. The number of syncs before a vote is still three.

## What has no cure

If the signing folders are lost too, on over a third of the keys, or a finalized block is lost on every node, no rule can end the round safely. Operators can, by `history skip` (S12).
It reuses the saved rounds: the command writes a later position with no votes. We rejected deleting the logs and trusting them again, since every key would vote again from round 1, and anyone holding an old justification could have it slashed.
