# Earlier checks

Runs and comparisons that stood in `docs/` until later ones replaced them. Each is as it was written there.

## Simulated scale, before wants

The table below predates [wants](../decisions/finality/vote-gossip.md) and these costs. With wants and the old costs, 600 validators each received 0.82 MB in 1,200 messages a slot.

Each row is one seed and four measured slots, at commit 71de524; the last is at b1e0035. Times are p99 over all validators and
blocks, with the full nodes' in brackets. Traffic is what one validator receives in a slot.

| Validators + full nodes | Block's hops, p50 / max | Slot start to block held | to finality | Submit to finality | Signature checks | Messages | MB |
|---|---|---|---|---|---|---|---|
| 100 | 2 / 5 | 0.43 s | 0.84 s | 6.91 s | 198 | 3,619 | 1.5 |
| 300 | 3 / 6 | 0.48 s | 0.92 s | 7.04 s | 598 | 3,679 | 2.0 |
| 600 + 200 | 3 / 7 | 0.45 s | 0.92 s (1.02) | 7.07 s (7.14) | 1,198 | 3,753 | 2.6 |
| 600 + 1,200 | 4 / 9 | 0.47 s | 0.95 s (1.16) | 7.05 s (7.18) | 1,198 | 4,378 | 2.6 |
| **600 + 3,000** | 4 / 9 | 0.45 s | **0.94 s** (1.24) | **7.07 s** (7.25) | 1,198 | 4,723 | 2.7 |
| 600 + 200, `--offline 6` | 3 / 7 | 0.45 s | 0.93 s (1.09) | 7.07 s (7.15) | 1,186 | 3,709 | 2.6 |
| 600 + 200, `--slowness 4` | 3 / 6 | 1.32 s | 2.71 s (2.99) | 8.77 s (9.02) | 1,198 | 3,675 | 2.6 |

- Size hardly matters, because most added hops stay within a region. Work does: building and executing are 0.5 s of the
  0.94 s, and with all work four times slower, finality misses its aim of 2.5 s.
- A validator checks each vote once, and a full node checks one justification, 401 signatures. Those of transactions are not counted here.
- No node fetched a whole body. At 3,600 nodes, about one block in a hundred needed a request for missing transactions.
- Of the 2.7 MB, votes are 1.2, since [each arrives about 15 times](../decisions/finality/vote-gossip.md); announcements 0.5; offers of transactions
  and requests for them 0.6; and the transactions, about once each, 0.35. A full node receives 1.2 MB.
- The `--offline` row shows that missing votes cost nothing. No first author was offline in its four slots, so it does not show a backup's 2 s.

## Consensus scripts

`bin/test` runs 200 scripts and three planted bugs. The runs in this table did not compare admitted keys and claims.

| Commit | Seed | Scripts | Steps | Mismatches |
|---|---|---|---|---|
| `b0c9cdf` | 2027 | 100,000 | 7,189,369 | 0 |
| `e9f0778` | 77 | 10,000 | 727,407 | 0 |
| `1fb2378` | 8312, 8414, 8415, 8416 | 100,000 | 7,249,153 | 0 |
| `23b1be0` | 8612 | 100,000 | 7,251,609 | 0 |
| `32e02e6` | 8622 | 10,000 | 720,228 | 0 |

## A finding of the fuzzer

An earlier run stopped at a Hello whose text was not UTF-8, and so did not encode to the same bytes. That was the target's mistake: N3 has such an address ignored.

## Long differential runs

Seeds 201 to 308 ran on fresh VMs of 8 cores; the rest on a machine of 32 cores that other jobs kept at a load of 35 to 110.
These commands made the long chain, the light chains and the programs:

```sh
bin/lab diff --seed 1 --accounts 1000000 --skew 1.2 --block-size 2000 --steady-blocks 100 --transactions 10000001
bin/lab diff --seed S --accounts 200 --block-size 2 --steady-blocks 2000 --programs 20 --blocks 100000
bin/lab diff --seed S --rounds 5 --programs 2000
```

| Run | Commit | Seeds | Blocks on the chains | Transactions on the chains | Duration | Mismatches |
|---|---|---|---|---|---|---|
| **One chain over a million accounts** | `11cc8f5` | 1 | 13,770 | **10,011,382** | 4,599 s | 0 |
| The same command for 5 million | `aaa3bdf2b` | 7601 | 8,331 | 5,016,007 | 1,915 s | 0 |
| The same | `94a3fbb6b` | 7605 | 8,392 | **5,015,923** | 1,103 s | 0 |
| Light chains, no block empty | `2f63bee` | 101 to 109 | 909,457 | 1,886,758 | 397 to 511 s each, three at a time | 0 |
| Light chains, no block empty | `cbfabb2` | 201 to 216 | 1,607,582 | 3,335,040 | 230 to 491 s each | 0 |
| 80,000 random programs and 320,000 damaged ones | `71de524` | 301 to 308 | 7,507 | 435,892 | 149 to 307 s each | 0 |
| `--rounds 5 --accounts 200000 --block-size 2000 --steady-blocks 10` | `1fb2378` | 8310 | 905 | 104,993 | 222 s | 0 |
| The same with 12 rounds and 15 steady blocks, with calls [replayed](../decisions/execution/replaying-calls.md) | `23b1be0` | 8610 | 2,128 | 370,938 | 190 s | 0 |
| The same with 7 rounds | `32e02e6` | 8620 | 1,234 | 216,375 | 64 s | 0 |

## One machine, beside `25bae47e`

This has 600 keys in 50 validators, 35% Kestrel, three wallets' nodes and four quiet full nodes, in three regions. All start cold into the load. The two commits ran alternately on a VM with 32 cores of an AMD EPYC.
Each cell has seeds 1, 2 and 3. The VM's host was very short of CPU during both runs of seed 2. Every run passed the history checker, and lost nothing.

| From 102 to 132 s, but for the first row | Must | `920b2b56` | `25bae47e` |
|---|---|---|---|
| p99 from 30 to 100 s | 8 s | 7.04, 7.99, 7.15 s | 38.4, 59.6, 26.9 s |
| p99 | 7.2 s | 7.14, **7.86**, 7.18 s | 25.0, 58.8, 13.9 s |
| Slot start to finality, median | 1.1 s | 1.05, **1.62**, **1.11** s | 2.69, 3.72, 2.28 s |
| A Kestrel validator's cores | 0.16 | 0.159, **0.195**, **0.162** | 0.32, 0.35, 0.29 |
| An Ordo validator's | 0.22 | 0.19, **0.23**, 0.19 | 0.41, 0.35, 0.37 |
| A quiet Kestrel's | 0.08 | **0.12**, **0.15**, **0.13** | 0.20, 0.22, 0.20 |
| A quiet Ordo's | 0.14 | 0.13, 0.12, 0.10 | 0.34, 0.31, 0.30 |

**Bold figures miss their target.** The window is five slots, and early: the JIT was still at work, and `25bae47e` was still draining the queue from its start. Cores are the kernel's counts for each process.

## The simulator, at `c2dfc40d`

This is `bin/lab sim --seed S --runs 1000` at `c2dfc40d`, for S from 31001 to 31024. Every fourth seed had `--pairs`.

**Of 24,000 runs, 14 broke a promise, each one of time.** None had conflicting finality, or a second signature that the spec forbids. We traced none of the 14.

| Promise | Runs, as seed/run |
|---|---|
| Liars delay finality by at most two slots | By three: 31010/274. By five, on the fast preset: 31011/-89, 31015/-104, 31021/-172, 31022/-153, 31023/-33 and 31023/-154 |
| Payments go on despite one client's bug in a pair | 31008/288, 31012/72, 31012/669 and 31020/801. Also 31020/153, which had no bug |
| A pair's stall raises the alarm within two slots | 31008/711 and 31012/150 |

`--replay=RUN` plays one again. [The journal](past-results.md) has earlier rounds.

## Votes for long made-up chains

**A vote for a long made-up chain** halted finality, until votes got [a reach](../decisions/finality/reach.md). The simulator learnt that lie from a real attack, so this was not found unaided.
At `a30e3888`, before the mend, `--only long-chains,partition` stalled in 10 of 469 runs, first in run 27. At `4127a914` it stalled in none of 110, which is too few to show much alone.
It never produced the other halt of that attack, a justification too large to serve, although it checks for one.

## Mutation testing

**The tests kill 89% of Kestrel's mutants, up from 76%, and 95% of the program's, up from 86%.** That left 737 survivors explained and 80 open.
[Those 80 have since been dealt with](../../docs/results/mutations.md#the-second-pass): 61 are killed or gone, and 19 are explained. The table is from before that.
No mutant showed a bug in the code as it stood. Many showed a check that could have been deleted with every test passing.

| Area | Mutants before | Killed before | Mutants now | Killed now | Explained | Open |
|---|---|---|---|---|---|---|
| What peers claim while a node syncs | 749 | 383 | 749 | 579 | 154 | 16 |
| Joining | 662 | 360 | 661 | 506 | 111 | 44 |
| Finality | 1,020 | 790 | 1,050 | 993 | 56 | 1 |
| Freshness and clocks | 318 | 276 | 323 | 316 | 7 | 0 |
| Signing, alone and in a pair | 1,210 | 918 | 1,196 | 1,125 | 69 | 2 |
| Reporting offences | 112 | 68 | 112 | 106 | 6 | 0 |
| Validity of headers and blocks | 1,112 | 924 | 1,213 | 1,126 | 83 | 4 |
| The sandbox | 938 | 871 | 937 | 905 | 32 | 0 |
| The trie | 525 | 487 | 521 | 491 | 30 | 0 |
| Caches, and reading past them | 453 | 310 | 453 | 332 | 121 | 0 |
| Syncing and locking folders | 90 | 57 | 90 | 87 | 2 | 1 |
| **Kestrel** | **7,189** | **5,444** | **7,305** | **6,566** | **671** | **68** |
| **The program** | **1,644** | **1,419** | **1,644** | **1,566** | **66** | **12** |
| of which evidence and penalties | 234 | 205 | 234 | 227 | 7 | 0 |

### The second pass

This was no whole run. It tried only the classes that had open survivors, and some that had changed, each against its nearest tests. It ran on a busy machine of 32 cores, between `eb5758e0` and `f203cca5`.

| Where the open survivors were | Open | Killed or gone | Explained |
|---|---|---|---|
| A joining node's connections, now `SyncLinks` | 34 | 25 | 9 |
| `BlockFetch` | 16 | 14 | 2 |
| `StateLoader` | 7 | 6 | 1 |
| Eight other classes | 11 | 9 | 2 |
| The program | 12 | 7 | 5 |

These classes were tried whole:

| Class | Mutants | Killed | Explained |
|---|---|---|---|
| `SyncLinks` and `NetworkSyncPeers` | 138 | 129 | 9 |
| `BlockFetch` | 129 | 100 | 29 |
| `BlockIntake` | 84 | 62 | 22 |
| `HeaderAdmission` and `NeededHeaders` | 276 | 260 | 16 |
| `RoundsLog` and `SavedHeaders` | 121 | 114 | 7 |

So were nine classes of clocks, heartbeats and pairs, with 623 mutants. Together these showed 26 survivors that were not listed and now have a test.
The worst sealed a pair's draft with another key than the partner had judged, and let a flood drop the dead ancestors of a vote's target.
Last came `RoundState`, `FinalityProof`, and the changed methods of `VotePool`, `Finalizer`, `HeaderAdmission`, `LiveBlock` and `WriteSequencer`, with 293 mutants. Another 13 needed a test, most in what a crowded tree takes.
Other classes that changed meanwhile, such as `Freshness`, `LocalValidators` and the program's bids, were not tried again.
In `SyncLinks` 49 of the kills are time running out, since a request that is never answered waits for ever.

### The worst that survived at first

Each is killed now.

| With this mistake | A node would |
|---|---|
| No check of the seal when a child brings in a surplus parent | Take a forged header as live |
| No check of a heartbeat's signature, or of a peer's fold | Let a stranger speak for a member, or make an old block fresh |
| The message left out of the fast Ed25519 check | Take a signature of the empty message as one of any |
| A checkpoint's hash, or a justification's target or chain, not compared in a join | Join where a liar says |
| A witness's chain, block or author not compared, or no witness executed at all | Be stopped by a liar, or join past an invalid block |
| Admit's own fuel not counted, or its first byte not read | Accept a block that Ordo rejects |
| `div_s` trapping on any `-1`, `br_table` losing its value, or four rules of a module's form unchecked | Disagree with Ordo about a program |
| Memory not copied as it grows, on a thread that has run nothing yet | Get another root when cold |
| A large value not held to its hash when read past the cache | Confirm a rejection from a corrupt row |
| The sync of a file, or of its folder, left out | Lose a file in a power cut |
| Another process's lock on the signing log ignored | Sign in two processes |
| An untrusted log allowed to sign; an imported one trusted despite its mirror; sealed slots not exported; a floor lowered | Sign twice |
| A block sealed after a write has failed, or a launch whose use could not be recorded | Sign with no log behind it |
| A pair's rejoin taken from an earlier run or connection, or at another final block | Trust a lost log too soon |
| A precommit for a ghost below the last estimate | Break the rule that finality's safety rests on |
| Two votes never reported | Let an offender keep its stake |
| In the program: no check of who replaces the council | Let anyone take over upgrades |
| In the program: a header of seven items, or any item of 64 bytes, naming the chain; presence for a block to come; an offender's lock not renewed | Slash on false evidence, or not at all |

The cases about programs, blocks and signatures also became vectors, which hold Ordo to them too.

**How the counts were made.** *Before* is one run at `89641611` on five VMs of 8 cores, with signing and the program run just after pairs and fees had changed.
*Now* is not one run. A run at `09d6a7bc` on nine such VMs was stopped after 17 minutes, with 12% of its mutants untried. Those were judged by shorter runs on the same code with only the nearest tests, or else keep their result from before.
The reach of a vote (F3) came between the two runs, so `VoteGraph`, `Decision` and `SavedHeaders` were tried with it only in the second. Tests that were written later were run in the same way. Of the program, only the lines that had a survivor were tried again. The priority of reports came later, and its mutants are killed but not counted above.
The open survivors of joining, validity, the sandbox, the trie, folders and the program were then tried once more, against new tests of their own classes alone. All of `HeaderAdmission` was tried anew, against the engine's tests and the vectors.
The methods with open survivors in claims, finality, freshness and signing were tried again with new tests, against the engine's and signer's tests and the vectors. Their rows keep the earlier number of mutants, though `BlockFetch` and `SavedHeaders` had changed; 12 of the open ones are in that new code.
