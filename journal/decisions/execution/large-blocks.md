# Building blocks of 48,000 transactions

**Problem.** With the chain's limits raised, the rate stopped at 4,050 transactions a second, where a block's events outgrew one value. The builder then
started again with half, past its deadline and in silence. Once the program paged its events, we asked for 8,000 a second, to see what would stop it next.

## Most of the deadline went on choosing

We expected `end`'s fuel, or gossip. But two nodes on a busy machine logged builds that ran out of time with 0 to 22,692 transactions in them, and
90 of the build thread's 103 samples were in the pool, before any transaction had run. It drew a whole block's candidates first, and took the pool's lock
for each one, behind every thread that was admitting.

It now draws 4,096 at a time, under one taking of the lock (`770af9f`). A block of the full preset is still one batch. The same commit sizes three caches for the chain's
largest block, where they had been sized for 2,000 transactions: the block's reads, the pool's recordings, and the decoded blocks. The last held 2 MiB, so a larger
block was decoded again for each part of the node that wanted it. We did not measure these four changes apart.

On a fresh machine the rate went from 4,430–5,040 to 5,740–7,330 a second ([the runs](../../runs/earlier-import-results.md#since-stake-default-settings-a-wrong-root-and-8000-transactions-a-second)). That still misses 8,000.

| The build thread afterwards, of 203 samples on a busy machine | |
|---|---|
| Running the program: calls whose recording did not hold, and `end` | 82 |
| Replaying recordings | 53 |
| Choosing candidates | 34 |
| The new root, apart from its other threads | 14 |

So the next gain is in the calls that are run again, which we believe are mostly those of busy accounts. The collector also paused for 2.5 s of 30.
Two default limits must be raised with the chain's: the pool's size, and a connection's subscriptions, since each watched transaction is one.

## When `end` fails

The builder used to execute the first half again from `begin`. But a block's writes have a journal, so it now undoes the second half and asks `end` again.
That is X5's result, and conformance stops there. A running node goes on to search between the size that fitted and the last that did not, until its deadline,
and logs how many it kept. Trying one transaction fewer each time would have cost a call of `end` for each, where the search costs at most 16.
If the deadline has passed already, it keeps half, since a late block is worse than a small one.
