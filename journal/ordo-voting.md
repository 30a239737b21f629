# What voting and intake cost Ordo on the fast preset

*2027-01-08*

With slots of 250 ms a key votes eight times a second. A profile showed that Ordo replaced one mirror file for each key at each vote.
`npm run voting` measures this with real processes on loopback. Each figure is **one** run of 15 s, on four cores that nothing else used, with a shared disk. Old and new were not timed alternately, so small differences mean little.

## Voting

600 keys in four nodes (30, 190, 190, 190), and no transactions. Each row includes those above it. Times run from a slot's start to its finality, at the node with 30 keys.

| Change | Moves of F a second | Median, ms | Worst, ms | Cores of a node with 190 keys |
|---|---|---|---|---|
| None | 1.3 | 1,267 | 1,955 | 0.87 |
| One write for all mirrors | 4.0 | 220 | 303 | 0.85 |
| Each vote is saved once, and not in every save | 4.0 | 197 | 272 | 0.81 |
| No search of all keys for each key | 3.9 | 165 | 344 | 0.62 |

The node with 30 keys still takes 0.59 cores. Checking 4,800 signatures a second, at about 100 µs each, is about 0.5 of that.

### The mirror

| Option | Why not |
|---|---|
| A file for each key, written in place | Still one sync for each key |
| One file for the node | A key's mirror must be found from any data folder, with any other keys |
| A **bundle** for the running node, which each key's file names | Chosen |

A key's own file alone says whether it is trusted or retired, and is replaced only when that changes, or another process has touched it. A named bundle that is lost makes the log untrusted.
A start or a clean stop merges the bundle into the keys' files, so a stopped node's mirror has the form that it always had.

The bundle is two files that take turns, so a power cut tears at most one. The cost: damage to the newer one, together with a data folder that is exactly one change old, looks like such a cut, and the log stays trusted. S10 allows this, and S8.1's passes cover that vote.

A vote still waits for four syncs in a row: the rounds, the logs' file, its folder, and the bundle. Writing the logs in place would save one, and needs a new stored format. It was not tried.

## Intake

100 keys in two nodes, and 2,000 watched transfers a second into one, a tenth from one account. Times run from when each was due until it was final.

| Change | Median, ms | p99, ms |
|---|---|---|
| None | 1,796 | 2,540 |
| Asking for copies looks only at new payments | 4,703 | 16% were not final at the end |
| The journal syncs at most every 20 ms | 1,974 | 2,375 |
| Waiting submissions have their signatures checked on other threads | 363 | 673 |

The node is just saturated in the first three rows, so they show the length of a queue, and are noisy. **Neither of the first two changes showed a gain by itself.**
They stay because a profile at 800 a second gave 33 ms a second to that search, and about 100 to starting syncs and renaming the list of keepers. The second delays a busy node's answer by up to 20 ms for each of its syncs, and never the transaction itself.

RPC has a sixteenth of the thread while a vote or a block is in hand, which with short slots is much of the time. A larger share is the next thing to try.
