# Two changes to the rules of signing, in the simulator and on real processes

[Terms that fall](../decisions/signing/falling-terms.md) are in the product. [The rule of being heard](testing-after-0.3.0.md#the-rule-of-being-heard) is not. All ran on a crowded machine.

## Simulated runs

Most batches had both changes. None ran the falling term alone.

| Code | Seeds | Runs | Second signatures | Other broken promises |
|---|---|---|---|---|
| Being heard | 920001 | 10,501, stopped early | None, but those of open bugs were not counted | 2 late returns, 3 lags behind liars |
| That, and the first version of the falling term | 920002, 920003 | 9,754, stopped early | The same | 3 late returns, 2 lags |
| Both, as they are | 921001, with `--pairs` | 2,000 | None | 8 late alarms, 3 of pace, 1 of payments, 1 halt |
| The same | 921002, with `key-changes` | 3,000 | None | None |
| The same | 921003 to 921006 | 15,000 | 2, by twins out of earshot ([`twin-heard-too-late`](../bugs/open/twins-out-of-earshot.md)). Not replayed | 3 late returns, 2 lags |

No term fell in any run. The random faults give up no block, so only `SkipStoriesTest` makes one fall.

- **Late returns** broke "finality is back within 10 slots of right clocks", by 0.5 to 2 s. Five were replayed, and in each several nodes had started as the clocks were set right. In 920002/-51 the first seal came just as the new wait from a start ended. So that wait uses up the bound's slack.
- **The halt** is 921001/-130. The only member was a pair on the fast preset, whose nodes' clocks were two slots apart. One found each draft of the other's too early (G3.3), until the next had replaced it. Neither change touches that rule.
- **The lags** and the pairs' other failures were not traced. Earlier rounds had such failures too.

## What the wait from a start costs

Seven simulated validators, of which some are killed, and started together. The time is from that start until all vote and a new block is final: the median and the worst of nine runs, in seconds.

| Killed | Down for | Full preset, today | With the rule | Fast preset, today | With the rule |
|---|---|---|---|---|---|
| 1 | 1 U | 5.8, 7.6 | 5.8, 7.6 | 1.7, 1.8 | 1.7, 1.8 |
| 3 | 1 U | 23.5, 24.6 | 23.4, 24.5 | 5.8, 6.1 | 5.8, 6.1 |
| 3 | 20 U | 13.3, 18.6 | 17.7, 19.2 | 5.6, 5.7 | 5.6, 5.7 |
| 7 | 1 U | 36.9, 38.1 | 40.7, 40.8 | 5.8, 6.8 | 8.4, 10.0 |
| 7 | 20 U | 16.2, 17.7 | 40.7, 40.8 | 3.1, 4.2 | 8.4, 9.4 |

`excess/restart.toml` restarts one validator, which is admitted and does not resume. It was not run.

## What the rule of being heard still needs

| Need | State |
|---|---|
| 20,000 runs | Done, above |
| A second reader of its restated tests | Done, by reading: as strict. Its stories no longer have a roll that lacks the key's value, but a vector does |
| A tester | No key voted in both twins, in 5 runs behind sentries of 0.3.0. But none resumed either, within 30 to 60 s, and there was no control |
| The three traces on real processes | Not done |
| The scenarios with restarts | Not run. With slots of 400 ms and no timings, the wait alone is 11 slots |
| A bound of 10 slots after a restart of all | The wait leaves it no slack on the fast preset. Either the promise or the wait must change |
| A lead of the tester's, by reading | A maker counts as heard by its own roll, which may never have left. It could then seal a block that echoes its node's other keys. Only N12.1's claims fence that, and a sentry may drop those too |
