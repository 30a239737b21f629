# Predicting conflicts did not pay

**Problem.** Of a pooled block's 4,000 calls, 400 to 700 read what an earlier transaction wrote, so [their recordings](replaying-calls.md) fail, and the block's one thread runs them.
A model gave 3 ms an import and 4 µs of the builder for running them on workers. It rested on a count: adding up what earlier trials had changed, with each value as one little-endian number, gave the exact writes of 9,130 of 9,197 such calls.

**What was built** (`3385f999`, removed in `7f556126`). Each worker listed what its group's trials wrote. In the groups' order, it then moved a table of predicted values on, and afterwards ran again the calls that would read something else. A wrong guess only failed to replay.

## On the real node it gained nothing

`bin/lab bench member`, blocks of 2,000, eight cores of an idle machine. Each row's two sides ran at the same time.

| Medians | With | Without |
|---|---|---|
| Calls run on the block's thread | 483; 421 and 431 | 579; 537 |
| Replay, ms | 16.3; 14.7 and 15.1 | 16.8; 14.2 |
| Announcement to prevote, ms | 51.8; 43.5 and 43.8 | 54.7; 41.5 |

**The count had assumed that every trial is admitted.** Gossip brings a busy sender's nonces out of order, so one trial is refused, and records no write. Every later prediction for that account is then wrong, and so is each that depends on one of those.
A harness showed it: with trials in the block's order 113 calls were left, and with each hundred shuffled, 597.

## Exact predictions gained nothing either

A second form, which was not committed, ran such a call at once in the ordered step, on the predicted values. The harness imported 60 blocks of 2,000 on four cores of a busy machine, with the three forms in turn, twice.

| Medians | No prediction | By differences | Also in the ordered step |
|---|---|---|---|
| Calls run on the block's thread | 693 | 597 | 2 |
| Its processor time, ms | 14.8, 22.4 | 13.5, 17.8 | 10.5, 15.9 |
| All threads' | 28.9, 40.8 | 34.1, 45.5 | 34.2, 49.9 |
| The import, ms | 15.4, 23.3 | 14.5, 20.0 | 15.0, 22.0 |

The ordered step is serial too, and passes from worker to worker, so the block's thread waited for it as long as it had worked before. A call costs about 6 µs, and finding out whether it conflicts costs a third of that for *every* transaction, all of it in waiting for memory.

**Choice.** No prediction. It took 12 to 22% more processor time for about a millisecond, and on hosts that are short of cores the work counts for more than the parallelism.
It may be worth another look for a builder above 70,000 a second, where the one thread's time is what counts.
