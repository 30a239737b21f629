# The syncs of a vote

## The problem

A vote waited for three syncs in a row: the saved rounds, the log and the mirror. Only then were its keys' signatures made. A seal waited for two, so a block and its two votes took eight.
With slots of 250 ms a round took 315 ms, of which 46 went to these, and a sync may take 10 ms on a slower disk.

## The options

| Option | Syncs in a row for a block | Verdict |
|---|---|---|
| As before | 8 | |
| **The log and the mirror side by side, signing meanwhile** | 5 | Chosen. A start already takes up whichever is ahead (S10), and no signature is given out before both are durable |
| The rounds beside them too | 3 | A power cut could leave a logged vote whose block is saved nowhere. The key can cast no other, so after a power cut of all the round might never end |
| Rounds and log in one record, the mirror beside it | 3 | The same, since the mirror could hold such a vote |
| Write the mirror later | 3 | An old data folder beside it would forget a vote that was sent |
| Save no rounds for a precommit | 4 | Its ghost may rest on a faulty member's prevote, which nobody would repeat after a restart of all |

Only the chosen one was built.

## What it gains

One process saved 2,000 votes and then had its keys sign, 150 to 500 times, old and new in turn, three times each. The machine and its disk were busy with other tests, so only the rows with 10 ms added to each sync say much.

| Keys | Added to a sync | Log, mirror and signatures, median ms: before | After |
|---|---|---|---|
| 1 | 10 ms | 37.8 to 42.5 | 17.9 to 24.0 |
| 67 | 10 ms | 45.8 to 49.4 | 22.7 to 28.0 |
| 1 | nothing | 4.5 to 8.8 | 1.2 to 7.9 |
| 67 | nothing | 14.6 to 22.2 | 3.9 to 15.4 |

Saving the rounds is unchanged, and took 20 to 24 ms in the slow rows. Signing meanwhile was not timed apart.

With 67 keys the p99 was three times the median. We put that down to rewriting the log at every 256 kB of changes, which takes two syncs. It is now rewritten only after 64 times its own size. That was not measured.

## What went wrong

The mirror can now be ahead after a power cut. A log that is behind a torn mirror loses its trust, and *any* torn file in the mirror's folder counted, even another node's. So one power cut could have cost several nodes on a machine their trust. Only a file with one of the node's own keys counts now (`SignerTest`).

## Not tried

Saving and signing are two tasks, with a turn of the consensus thread between them. And each save wrote every held vote again, about 300 kB with 600 members, [until later](two-paths.md).
