# The first runs with 600 keys, sentries and a signer

Testers of `4ade88f4` found keys that never came back, in layouts that no check had. These are the runs that put such layouts into the checks.
The machine was crowded throughout, with a load of 60 to 150 on 32 cores, so no time here is a measurement of the nodes.

## `site-restarts.toml`

| Layout and build | Cores | Every key voted again | Finality, from the restart of all |
|---|---|---|---|
| Every validator hidden, behind a sentry of each client. Slots of 2 s. Before heartbeats took every path | 3 | Yes | 26 s, against 21 |
| The same, with one sentry each and slots of 3 s | 3 | Yes | 29 s, against 29 |
| Today's layout, before heartbeats took every path | 3, shared with the next | **No:** the hidden Kestrel, after its own restart | |
| Today's layout, with that and a trial wait before sealing | 3, shared with the last | Yes | 63 s, against 53 |
| The same | 3 | Yes | 56 s, of which 19 were the start |
| Today's layout, with heartbeats on every path | 3 | Yes | 62 s, of which 30 were the start |
| The same, later, as the test runs it | 3 | Yes | Within 53 s. The run passed |

The first two layouts hid the bug: a hidden member asks its only peer for heartbeats. It takes public members that have three others as peers.
The bound on finality was met in only one run, so the test demands all else, and expects that one to fail as `cold-starts-miss-resumption`. It is not shown that slow starts are the only cause.

## The other short scenarios, with 600 keys, on four shared cores

| Scenario | Runs | Kept |
|---|---|---|
| `upgrade-during-restarts` | Two passed | Yes |
| `lost-fork` | One passed. One resumed after 13.5 s, against 13 | No |
| `pairs-crash` | Its nodes took up to 40 s to start, and nothing was final for 56 s after the launch. Not traced | No |
| `pairs-disagree`, `overload` | Both lagged from the launch, and were stopped | No |

The rest were not tried. Each should be, on idle cores.

## The recorder

One run of `calm,upgrade,old-machine,hidden-restarts,move-key,rewards`, with seed 8, on eight shared cores, judged 670,830 votes and found no second signature and no loss. Its slowest recovery took 55 s. It wrote 500 MB in eight minutes.
The restored machines' trusted logs lacked what they had signed since their backups, which is `unseen-rollback`. The other acts have not run with 600 keys.
