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

### Two syncs for a vote

A vote still waited for four syncs in a row: the rounds, the logs' file, its folder, and the bundle. The floor is two, since S3 puts the rounds before the log.
A profile of one key among 600 also gave 14 ms in each second to replacing the logs' file, nearly all of it the rename, and 19 to saving the rounds. With 560 keys, turning the logs into JSON twice and hashing it took about 100.

The logs now have a bundle of their own, with the same bytes as the mirror's, and the two are written side by side. A seal waits for one sync, where it waited for three.
The file `logs` alone says what is trusted or retired, and is replaced only when that changes, at a start and at a clean stop.
The cost: damage to the logs' bundle no longer stops a start. It makes the log an old one, which its mirror brings up to date (S10). If the mirror's newer file is damaged too, the last vote is forgotten, and S8.1's passes cover it.

The same four nodes, on six cores that nothing else used, with the builds taking turns. The time allowed cut the third round short.

| Change | Median, ms | Worst, ms | Cores of the node with 30 keys |
|---|---|---|---|
| None | 116, 113, 116 | 226, 151, 159 | 0.60, 0.61, 0.60 |
| The logs in place, beside the mirror; keys that vote alike share their text | 101, 106 | 147, 144 | 0.59, 0.59 |
| Votes saved into one buffer; a justification encoded once; authors drawn once a slot; the rounds' write begun before listeners hear of the head | 91, 94 | 225, 122 | 0.53, 0.57 |

The last row's four changes were not timed apart. The worst times are noise of the shared disk. What is left is nearly all signatures: 4,600 checks a second were 0.33 cores of the node's own thread.

| Not built | Why |
|---|---|
| The rounds side by side with the log | A cut between them would leave a logged vote whose block is saved nowhere, which S3.2 exists to prevent |
| Signing while the log is synced | About 1 ms with 40 keys |
| Passing over F9's rule 6 for keys that are admitted | 40 ms a second with 560 keys, and 5 with one. It needs a cache that every change of a term must clear |

## Votes among many peers

On real hosts, with 40 peers and short slots, a validator sent 1,800 packets a second. So it now relays at most every 20 ms, not 4; sends no Status for a new head alone;
shows no decided ballot to a peer that has left it; and waits longer before it asks for votes past a quorum. A member's new votes wait up to 2 ms for another thread's verdict.

`npm run feed -- validator fast 1000 20 3`, on four cores, builds taking turns. It was run before the third of those changes.

| Build | Cores | Of its own thread | Slot to finality, median ms |
|---|---|---|---|
| Before | 0.762, 0.764, 0.763 | 0.464, 0.463, 0.470 | 267, 269, 271 |
| After | 0.764, 0.759, 0.795 | 0.447, 0.442, 0.460 | 264, 267, 267 |

**That is 3% of the thread, and nothing in all.** The scripted peers send votes 40 at a time, and what they are spared is not counted, so it cannot show a saving of packets.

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
