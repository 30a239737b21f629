# How short the rules of signing can be

## The problem

The aim is to state the rules of signing in at most 3,500 easy words. At `25bae47e` they were one page of 7,755.
After [the old waits were deleted](../../decisions/signing/deleting-the-waits.md), that page had 3,428 (`2d5a306d`). But it was dense, and another 1,600 words had only moved to a second page.
[Parting the spec](../../decisions/aim/parting-the-spec.md) then gave each rule named state and one condition a line, wrote down what had been left to the code, and spread the result over seven pages.
S13.3 and the early claim came later.

So the fair count is of every rule whose id begins with S, wherever it stands.

## The count

| Text, by `wc -w` | At `d636be5b` | Now | Now, with no purposes or examples |
|---|---|---|---|
| `signing.md`: S2, S9 | 523 | 434 | 416 |
| `claims.md`: S13 to S15 | 1,775 | 1,466 | 1,336 |
| `heartbeats.md`: S6 to S8 | 1,565 | 1,427 | 1,260 |
| `logs.md`: S1, S3, S10, S12 | 1,306 | 1,018 | 920 |
| `authoring.md` before B7: S4, S5 | 580 | 524 | 448 |
| **What a key signs** | **5,749** | **4,869** | **4,380** |
| `rules.md`: S16 | 277 | 277 | 277 |
| `operator.md`: launching, trusting, moving and skipping | 792 | 792 | 753 |
| **All** | **6,818** | **5,938** | **5,410** |

**The aim is missed, by over 2,400 words.** No rule changed its meaning. What went was repetition, such as tables that glossed a variable which the next lines define, and the reasons below.

| Way to get nearer | Why not |
|---|---|
| Cut every purpose and example | It saves 528 words, still misses, and leaves steps that nobody can judge |
| Go back to the dense text | It had about 5,000 words with its second page, and left cases to the code |
| Count only starting, claims and heartbeats, which have 3,327 | The log and the rule for a seal are what keep a key from signing twice |
| Delete listening, withdrawal or resuming | The only real way. Each closes a stall or a second signature, so it would take a new design |

## Reasons that the spec no longer gives

[Saved rounds](../../decisions/signing/saved-rounds.md) has most of those for S3.2. [Terms](../../decisions/signing/terms.md) has those for S15.1 and S4's backers, and [the hidden answer](hidden-answer.md) that for S7.1's first line. These are the rest.

| Rule | Why |
|---|---|
| S2: a launch trusts every log | No process can have come before it |
| S3.2: nothing is saved while F is below the saved `number` | The node would lose what takes it back there |
| S6.2: one twin yields | Otherwise both would listen for ever |
| S7.1: a key waits half a period | Its heartbeat can then name this period's block |
| S10: a log takes up its mirror | An old data folder beside an intact mirror is then as good as a plain restart, but for its saved rounds. If both are old, nothing shows it, and S8.1 is for that |
| S12: a round must be open | S14 assumes that no key votes past a round that has not ended. No rule can safely end one whose saved rounds or finalized block are lost, so a quorum of operators must give it up |
| S13.3: a start reads the finalized chain | A chain can grow while no process reads it for a log: by a join, an import, a copy, or a run without the key. A trusted log would then resume beside a standby. So a machine that last voted for block 40, and joins at block 900, signs no vote or seal until it is admitted |
