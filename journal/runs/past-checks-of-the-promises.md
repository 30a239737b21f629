# Past checks of the promises

These were the pages of results, and "current", "today" and "latest" speak of their own time. [The newest check](../../docs/results/promises.md) has taken their place.

[The list of promises](../../docs/promises.md) is checked in two ways: by `bin/promises`, and by the lab's scenarios.

## Version 0.3.0, from `aaa3bdf2` to `c46d12df`

**No run showed a fork, a differing root, a second signature, a lost payment or a wrong read.** Several missed a bound on time, and two nodes exited by themselves.
Most runs had 7 cores of a busy machine, and shared those with other runs, so their times say little. Each covers none of the changes after its commit.

### Its verdicts

"Held" speaks only of these runs, and often of only a part of a promise. [The known issues](../../docs/known-issues.md) and [the limits](../../docs/limits.md) break more promises than were staged here.

| Broken | How | Today |
|---|---|---|
| P22 | Every Ordo validator exited if 128 payments were pooled before slot 0 | Mended at `0f0f3981` |
| P22 | A starved Kestrel exited at its start, once. We infer that its rehearsal of TLS timed out | That deadline is gone since `7168ead5`. We could not stage it again |
| P22, P158 | On crowded cores Ordo answered up to 37 s late, and Kestrel twice after 9 s | Open: `ordo-arrears` |
| P11 | Two machines that were restored with their mirrors lacked what they had signed since | [A limit](../../docs/limits.md#signing) |
| P16, P18 | `progress` was lower on an old or empty disk. The finalized height never fell | Open: `status-progress-goes-back` |
| P40 | Twenty nodes on 7 cores took 18.4 s to resume after a deep reorg | Open. Version 0.2.0 took 16.7 s there |
| P54 | Under a flood from 256 addresses, Ordo left honest payments unanswered for 10 s | Open: `many-addresses-delay-ordo` |
| P203 | `small-spam` and `ghost-tips` made payments late | [Open](../bugs/open/attacks-on-crowded-cores.md) |
| P441 | A key that was imported without its history, on a machine that had once removed it, never voted | Mended at `94a3fbb6`. At `317281b2` it held in 6 of 6 tries, with seeds 73190 and 73191 |

| Verdict | Promises |
|---|---|
| Held in the record, at `c46d12df` | P1 to P4, P6, P7, P9, P10, P12, P15, P17, P19, P21, P24 to P34, P36, P38, P39, P41, P42, P45, P48, P59, P61 to P63, P72, P390, P392, P393, P400 to P405 |
| Held in the record, at `4f6962df` | P50, P312, P320, P321 |
| Held in the records, at `aaa3bdf2` | P37, P49, P141, P163, P164, P166, P168, P201 |
| Held in directed runs, at `aaa3bdf2` | P8, P67, P205 |
| Held in directed runs, at `0f51c613` | P13, P70, P220, P440 |
| Not exercised, or not judged one by one | P5, P14, P20, P23, P35, P43, P44, P46, P47, P51 to P53, P55 to P58, P60, P64 to P66, P68, P69, P71, P73 to P140, P142 to P157, P159 to P162, P165, P167, P169 to P200, P202, P204, P206 to P219, P221 to P232, P300, P310, P311, P322, P330 to P332, P340 to P344, P370, P371, P375, P376, P391, P394 to P396, P406, P420, P421, P430, P442 to P445, P455 to P457 |

### Its runs

Those at `aaa3bdf2` had its nodes, and a later recorder.

| Run | Commit | Seeds | Result |
|---|---|---|---|
| `bin/promises record`, with an upgrade, a crowd and unread logs | `aaa3bdf2` | 73120 | **Failed** P22, by Ordo's exit. `doctor` caught 41 of 42 lies. The other fell where the record cannot judge, and is caught where it is now told |
| `--acts short --preset fast` | `aaa3bdf2` | 73121 | **Failed** P22, by that exit and by late answers. All else held, over 19,646 transactions and 79,339 refusals for a busy network |
| `--acts short,set-change,logs-that-nobody-reads` | `4f6962df` | 73181 | Held, but for that limit of P11 |
| Nine acts on the fast preset, with a divergence | `c46d12df` | 73182 | Held |
| `bin/promises power-cuts --minutes 8 --preset fast` | `4f6962df` | 73180 | Held through 226 cuts under load: 92 of a Kestrel, 101 of an Ordo and 33 of a signer. All 8,526 accepted transactions were kept |
| `bin/lab up` in a fresh clone, and a node from the unpacked archive | `0f51c613` | | That node was healthy, and gave receipts for 50 of 50 payments |
| The cases that first showed earlier bugs | `aaa3bdf2` | | 110 of 112 held, two of them once their chain began on today's program. Two could not be staged on crowded cores: `pruning-outlasts-catch-up` and `spread-nonces-trickle` |
| Seven more, on operating many keys | `0f51c613` | | Held |
| `bin/lab diff`, [5 million transactions](../../docs/differential-testing.md) each time | `aaa3bdf2`, `94a3fbb6` | 7601, 7605 | No difference |
| `rolling-upgrade`, from 0.2.0 | `aaa3bdf2` | 73134 | Passed. Its longest pause was 1.9 slots |
| `upgrade-during-restarts` | `aaa3bdf2`, `0f51c613` | 73131, 73173 | The first **fell 80 s behind** on six crowded cores with no start cache, and we ended it. The second passed, on seven |
| `deep-reorg` | `aaa3bdf2` | 73130, 73132 | The first was void, by Kestrel's exit. The second **failed** only on its time to resume. With that seed and those cores, 0.2.0 passed |
| `floods/signing-again` | `aaa3bdf2` | 73102 | Passed |
| `floods/many-addresses` | `aaa3bdf2` | 73101 | No violation, but **missed** the outbidders' p99: 23.6 s against 13. Version 0.2.0 had 35.3 s, on cores that were more crowded still |
| `bin/attack made-up-offers` | `aaa3bdf2` | 73111 | Withstood |
| `small-spam`, `ghost-tips` | `aaa3bdf2` | 73111, 73110 | **Breached** on time alone, with a p99 of 13.8 and 20.1 s against 9, at a load average of 100. They were not run again, nor on 0.2.0 |

Three scripts are not in this repository:

- **A second recorder,** with a ledger of its own, ran seven mixed nodes and a signer on the fast preset, at `aaa3bdf2` with seed 73140. It had 141,094 transactions, 22 sets, and 7 acts of kills, splits and empty disks. It found only the late answers and the lower `progress` above.
- **Keys were moved** 85 times between two running nodes and a signer, at `0f51c613` with seeds 73170 to 73172, on both presets, while a listener checked 30,516 votes and 2,098 seals.
  Commands and nodes were killed midway, in splits and stalls, across changes of set, behind a sentry and with a shared mirror. One file was also imported on two machines, and stale ones again. Seed 73171 **failed** P441, as above.
- **The trees** ran on 14 processes, with five keys behind two sentries and a node of 0.2.0. Roots were killed, paused, muted and cut apart, beside twins, stalls and a divergence. All 27,342 accepted payments were finalized without being sent again, and nobody dialled the hidden validator.
  That was at `6875ff8d` with slots of 1.5 s and seed 73161, and at `0f51c613` on the fast preset with seed 73174.

### What it left out

- The other attacks in their full forms, and eleven of the thirteen floods. `bin/test` has the attacks' short forms, and opens every stored format.
- Programs of version 2, roots of the trees that lie, and trees of more than 14 nodes.
- The record with all its acts, wrong clocks, failing disks, a pair's disputes, the fuzzers and the trials.
- Faults at over 400 payments a second, but for bursts.

## Version 0.2.0, from `2e2721c6` to `e0108730`

**No run showed a fork, a differing root or a lost finalized block. One bug got honest keys slashed, and [one form of it lasts until a network has left 0.2.0](../../docs/known-issues.md#second-signatures).** The first table has every promise that broke.
The runs were made on 9 January 2027, on one machine of 32 cores that other jobs mostly shared. Each covers none of the changes after its commit.

### The verdicts

"Held" speaks only of these runs, and often of only a part of a promise. [The known issues](../../docs/known-issues.md) and [the limits](../../docs/limits.md) break more promises than were staged here.

| Broken | How | Today |
|---|---|---|
| P9, P15 | A quorum that had missed a change of set kept a replaced machine sealing | [Mended](../bugs/fixed/old-quorum-backs-replaced-machine.md): 3 of 3 held at `fababdae` |
| P11, and so P20 and P69 | In the check before, a machine that was restored with its mirror lacked two votes | [A limit](../../docs/limits.md#signing) |
| P16, P18 | `progress` was lower on an old or empty disk. The finalized height never fell | Open: `status-progress-goes-back` |
| P21, P40, P82 | Stalls: after a standby restarted, after restores at a change of set, and after newcomers failed over. Some recoveries were late on crowded cores | Open: `restarted-standby-keeps-claim`, `restored-folder-forgets-handover`, `restored-next-set-never-lifts-bar`, `bar-holds-back-admission` |
| P33, P65, P109 | Ordo gave out an accepted nonce, after one file of a restored backup was put back | [Mended](../bugs/fixed/mixed-journals-give-out-nonce.md) |
| P37 | A node that was catching up said `invalid` after a rival was final elsewhere, twice | [A limit](../../docs/limits.md#payments) |
| P42, P215 | A starved pair raised a false alarm, once | Open: `slow-shows-raise-false-alarm` |
| P53 | `costly-programs` missed its bound | [Open](../bugs/open/costly-programs-miss-their-bound.md) |
| P57, P103 | A damaged table aborted Ordo | [Mended](../bugs/fixed/damaged-table-aborts-ordo.md) |
| P158 | In the check before, Ordo answered late on crowded cores | Open: `ordo-arrears` |
| P174 | Ordo cut off clients that read slowly | [Mended](../bugs/open/ordo-cuts-off-slow-reader.md), but for one that is about 500 blocks behind |

| Verdict | Promises |
|---|---|
| Held in the records | P1 to P4, P6 to P8, P10, P12, P17, P19, P22, P24 to P32, P34, P36, P38, P39, P45, P48, P49, P59, P61 to P63, P66, P72, P76, P167 to P171, P175 to P178, P180, P181 |
| Held in directed runs | P46, P47, P51, P64, P67, P70, P71, P73, P100, P101, P105 to P107, P159, P172, P173, P188, P207, P220 |
| Held in the check before, and not judged again | P14, P35, P44, P56, P74, P75, P78, P79, P85, P95, P99, P104, P114, P119, P124, P129, P136, P141, P157, P160, P161, P163 to P166, P179, P182, P183, P197, P201, P204, P208, P210, P216 |
| Not exercised, or not judged one by one | P5, P13, P23, P41, P43, P50, P52, P54, P55, P58, P60, P68, P77, P80, P81, P83, P84, P86 to P94, P96 to P98, P102, P108, P110 to P113, P115 to P118, P120 to P123, P125 to P128, P130 to P135, P137 to P140, P142 to P156, P162, P184 to P187, P189 to P196, P198 to P200, P202, P203, P205, P206, P209, P211 to P214, P217 to P219, P221 to P230 |

### The records

At `2e2721c6`, a tester who wrote none of the code ran 4 Kestrels and 3 pruned Ordos under load, with wallet commands, three libraries and Subsquid. Nodes were killed, paused, cut off, wiped and upgraded, and lost power.
Seeds 94001 and 94002 had slots of 1 s. Together they had 99,668 transactions and 42 acts of faults, and all 76,370 accepted payments that had to be finalized were.
That tester's checker is not in this repository. It caught 16 of 16 planted lies, but none was planted in its checks of commands, libraries and light clients.

The directed runs had pairs in a dispute across changes of set, slashing, key rotation, pinned sentries, delay and loss, a network that was half `5d4a5efb`, the operator's commands, and a payment from the installed archive.

### The runs

| Run | Commit | Seeds | Result |
|---|---|---|---|
| `bin/promises record --acts short` | `e0108730` | 410305 | Held |
| The same, with `--preset fast` | `e0108730` | 410303 | **Failed** P25 once, by [the checker's mistake](../bugs/fixed/record-ignores-the-pace.md). The mended checker passes that record |
| Both again | `2c5ff384` | 410307, 410303 | Held |
| `bin/promises power-cuts` | `a7f6df4c` | 410301 | **Failed** after 40 s: [Ordo refused to export](../bugs/fixed/power-cut-erases-stamps.md). At `8961d977` it held through 149 cuts |
| The same, and with `--preset fast` | `e0108730` | 410306, 410304 | Held through 252 cuts under load: 108 of a Kestrel, 99 of an Ordo and 45 of a signer. All 10,784 accepted transactions were kept |
| The 106 cases that first showed earlier bugs | `a7f6df4c` to `e0108730` | | 102 held. **Broken:** `restarted-standby-keeps-claim`, on both clients. Two cannot be staged, since they pay only from the council's account, which `rehearse` does not count |
| `bin/lab sim --runs 250`, every fourth with `--pairs` | `a7f6df4c` | 43001 to 43024 | No second signature in 6,000 runs. 11 **failed** on deadlines, all of known kinds |
| `bin/attack false-invalid` | `1c7f7825` | 3301 | Withstood, with [its honest user mended](../bugs/fixed/false-invalid-blames-woken-node.md) |

These were not repeated, and stand as in [the check before](#9-january-2027-from-c66272a4-to-f01af494): 6.38 million transactions and 100,000 hot programs with no difference between the clients, the other 47 attacks, and the scenarios of overload, disks, clocks, divergence and switching.

The scenarios are in `lab/scenarios`. Each has 8 cores unless it says otherwise.

| Scenario | Commit | Seeds | Result |
|---|---|---|---|
| `many/fast-one-machine`, on 32 cores | `c66272a4`, then `2e2721c6` | 3103, then 4101 and 4102 | No violation. 4101 **missed** its p99 of 1.8 s with 2.0, beside other jobs |
| `many/whole-one-machine`, on 16 cores | `c66272a4`, `a7f6df4c`, `9764a1e1` | 3104, 4111, 4112 | No violation. 4112 **missed** its 12 s to resume with 13.2, while the other cores were busy. We did not trace this |
| `rolling-upgrade-5d4a5efb` | `a7f6df4c` | 4301 | Passed |
| `deep-reorg`, `upgrade-during-restarts` | `9764a1e1`, `e0108730` | 4302, 4303 | Passed |
| `stake`, `pairs-signer`, `pairs-failover` | `2e2721c6` | 4201, 4202, 4206 | Passed |
| `pairs-crash`, `pairs-disagree` | `2e2721c6` | 4203, 4204 | No violation, but **missed** a p99: 16.1 and 14.5 s against 9 with every Kestrel down, and 15.2 against 15. Those bounds were [met on 28 cores](../../docs/results/pairs.md), and we did not trace this |
| `all-faults` | `e0108730` | 3204 | Passed, with [a flood that tips](../bugs/open/all-faults-misses-price.md). On shared cores it took 23.1 s to resume, against 23 |
| `crash-loop` | `f01af494` | 3207 | **Failed:** [15.9 s to resume](../bugs/open/cold-starts-miss-resumption.md), against 13. `5d4a5efb` took 15.4 |

Neither check ran the floods' scenarios, `hostile-peers`, `led-restart`, `evicted-handover`, or the record with all its acts.

### What the mends cost

`bin/lab run lab/scenarios/regions-14.toml --seed 4401 --set 'run.duration="150 s"'` ran three times at each commit, in turns, on 12 cores of an idle machine. These are medians and ranges.

| | `5d4a5efb` | `a7f6df4c` |
|---|---|---|
| p99 from submitting to finality | 6.69 s (6.67 to 6.69) | 6.69 s (6.68 to 6.71) |
| CPU of the whole run | 674 s (673 to 693) | 651 s (646 to 687) |

That load hides what programs lose [without the optimizing compiler](../bugs/open/hot-program-gives-wrong-root.md#cost).

## 9 January 2027, from `c66272a4` to `f01af494`

**No run showed a fork, a differing root or a lost finalized block. One got an honest key slashed, by a bug that is now mended.** The first table has every promise that broke.
The runs were made on 9 January 2027, on one machine of 32 cores that other jobs mostly shared. They are at `c66272a4` unless another commit is named, and so cover none of the changes after it.

### The verdicts

"Held" speaks only of these runs, and often of only a part of a promise. [The known issues](../../docs/known-issues.md) and [the limits](../../docs/limits.md) break more promises than were staged here.

| Broken | How | Today |
|---|---|---|
| P9, P15 | A machine that was replaced in the round of a split sealed beside its standby | [Mended](../bugs/fixed/replaced-machines-back-each-other.md): 3 of 3 held at `b36d2ba3` |
| P11, and so P20 and P69 | A machine that was restored with its mirror lacked two votes | [A limit](../../docs/limits.md#signing) |
| P16, P18 | `progress` was lower on an old or empty disk. The finalized height never fell | Open: `status-progress-goes-back` |
| P21, P40 | Stalls: after old folders were restored on over a third of the keys, after a standby restarted, and after a split of 14,600 blocks. One recovery missed its 80 s, with 18 nodes on 3 cores | Open |
| P28 | Calls for a block that the node lacked held up their connection for 18 s | [Mended](../bugs/fixed/unknown-blocks-hold-websocket.md) |
| P28 | An Ordo that was far behind answered the next nonce with 4005 | Open |
| P53 | Attacks got through, as the runs say | Open |
| P37 | A node that was catching up said `invalid` after a rival was final elsewhere, 5 times | [A limit](../../docs/limits.md#payments) |
| P42, P215 | A pair raised a false alarm if a node restarted as a stall began | [Mended](../bugs/fixed/false-alarm-in-stall.md) |
| P150 | Ordo refused an allowed origin over HTTP | [Mended](../bugs/fixed/ordo-ignores-origins-over-http.md) |
| P158 | On crowded cores Ordo answered 306 of about 118,000 submissions late, by up to 20 s | Open: `ordo-arrears` |
| P180 | `validator withdraw` said "Done" though it had freed nothing | [Mended](../bugs/fixed/withdraw-says-done.md) |

| Verdict | Promises |
|---|---|
| Held in the records | P1 to P4, P6 to P8, P10, P12, P17, P19, P22, P24 to P27, P29 to P34, P36, P38, P39, P44, P48, P49, P59, P61 to P66, P72, P74, P76, P79, P85, P95, P99, P101, P104, P105, P114, P136, P141, P157, P163, P164, P166 to P170, P175 to P177, P181, P197, P201 |
| Held in directed runs | P14, P35, P45 to P47, P51, P56, P57, P67, P70, P73, P75, P78, P100, P106, P107, P109, P119, P124, P129, P160, P161, P165, P172, P179, P182, P183, P188, P204, P207, P208, P210, P216 |
| Not exercised, or not judged one by one | P5, P13, P23, P41, P43, P50, P52, P54, P55, P58, P60, P68, P71, P77, P80 to P84, P86 to P94, P96 to P98, P102, P103, P108, P110 to P113, P115 to P118, P120 to P123, P125 to P128, P130 to P135, P137 to P140, P142 to P149, P151 to P156, P159, P162, P171, P173, P174, P178, P184 to P187, P189 to P196, P198 to P200, P202, P203, P205, P206, P209, P211 to P214, P217 to P230 |

### The records

A tester who wrote none of the code ran 4 Kestrels and 3 Ordos under load, with wallet commands, both light clients and three libraries. Nodes were killed, paused, cut off, restored and upgraded.
Seed 91011 had slots of 2 s, and 91012 and 91013 the fast preset. Together they had 89,752 transactions and 51 acts of faults, and all 78,018 accepted payments that had to be finalized were.
That tester's checker is not in this repository. It caught 9 of 9 planted lies, but none was planted in its checks of commands, libraries and light clients.

The directed runs had pairs in a dispute across changes of set, slashing, key rotation, pinned sentries, delay and loss, a network that was half `5d4a5efb`, and the operator's commands.

### The runs

| Run | Seeds | Result |
|---|---|---|
| `bin/promises power-cuts`, and with `--preset fast` at `e5d923ff` | 310301, 310304 | Held through 228 cuts under load: 101 of a Kestrel, 92 of an Ordo and 35 of a signer. All 8,093 accepted transactions were kept |
| `bin/promises record --preset fast --acts short`, at `e5d923ff` | 310303 | **Failed** P28, 13 times. Eight were the checker's mistake. In five an Ordo that was catching up refused to give a next nonce |
| The 106 cases that first showed earlier bugs, at commits up to `e5d923ff` | | 99 held. **Broken:** `restarted-standby-keeps-claim` on both clients, and `long-split-never-heals`. Four could not be staged: two of `skip-stops-at-sentries`, which held when staged again, and two that pay only from the council's account, which `rehearse` does not count |
| `bin/lab diff --transactions 500000 --block-size 2000 --steady-blocks 160 --accounts 100000` | 35001 to 35010 | No difference in 6.38 million transactions |
| `bin/lab diff --hot-programs 2500`, half with the start-up cache | From 34001, and from 36001 | No difference in 65,000 programs up to `b5ac6a28`, nor in 67,500 at `e5d923ff`, which has today's JVM options |
| `bin/lab sim --runs 500`, every fourth with `--pairs`, up to `e5d923ff` | From 33001 | No second signature in 20,000 runs. 35 **failed**: one by `known-claim-stops-vouching`, which is mended, four by a fault of the simulator, and the rest on deadlines |
| `bin/attack NAME`, at `e5d923ff` | 3301 | 34 of the 37 that ran were withstood, on shared cores. **Breached:** `costly-programs`, `asked-bomb` and `false-invalid` |

The scenarios are in `lab/scenarios`, and each ran on one seed.

| Scenario | Seed | Cores | Result |
|---|---|---|---|
| `many/whole-one-machine`, `many/fast-one-machine` | 3104, 3103 | 16, 32 | Passed |
| `fast/overload` | 3101 | 32 | Passed. It recovered within 45 s of the peak's end, and finalized all 245,903 |
| `fast/busy-kestrel` | 3102 | 32 | No violation, and all 437,551 finalized. **Missed** its p99 of 1.5 s, with 4.5 |
| `fast/starved`, at `e5d923ff` | 3251 | 5 | Passed |
| `upgrade-during-restarts`, `deep-reorg` | 3202, 3203 | 8, shared by four runs | Passed |
| `rolling-upgrade-5d4a5efb`, `old-disk`, `bad-disk` | 3201, 3205, 3206 | The same | **Failed** on pauses and deadlines. Each passed alone on 8 cores, at `54a73b51` or `e5d923ff` |
| `all-faults` | 3204 | The same | **Failed,** with [a stall](../bugs/open/all-faults-never-heals.md). Alone on 8 cores it had no violation, but missed `price.peak` |
| `crash-loop`, at `e5d923ff` | 3207 | 8 | **Failed.** It took 15 s to resume, against 13. The other 605 violations were [the lab's](../bugs/fixed/lost-blocks-starve-the-record.md) |
| `clock-faults`, `divergence-halt`, `divergence-stall`, `switch-client`, `accepted-then-killed`, at `e5d923ff` | 3208 to 3212 | 8 | Passed |

### What the mends cost

`bin/lab run lab/scenarios/regions-14.toml --seed 3401 --set 'run.duration="150 s"'` ran three times at each commit, in turns, on 12 cores of an idle machine. These are medians and ranges.

| | `5d4a5efb` | `c66272a4` |
|---|---|---|
| p99 from submitting to finality | 6.70 s (6.66 to 6.74) | 6.71 s (6.69 to 6.86) |
| CPU of the whole run | 717 s (662 to 722) | 703 s (689 to 733) |

That load hides what programs lose [without the optimizing compiler](../bugs/open/hot-program-gives-wrong-root.md#cost).

At `f01af494`, on cores of their own, the other 11 attacks and `asked-bomb` were withstood, and the upgrade from `5d4a5efb` passed. `crash-loop`, `costly-programs`, `false-invalid` and the record of seed 310305 failed.

## 8 January 2027, at `399882a5` and `bc9e513e`

**The records broke only P11, by the known limit `unseen-rollback`.** P20 and P69 fall with it. No accepted transaction was lost, no answer was wrong, and no new bug was found.
Five records played all 42 usual acts between them. Nothing broke in 346 power cuts under load (147 of a Kestrel, 144 of an Ordo and 55 of a signer), or in three upgrades from `25bae47e`.

The runs were made on 8 January 2027, on new seeds, by a tester who wrote none of the changes since the check before. Some are at `399882a5`, and the rest at `bc9e513e`, after the last change for speed.
Two or more networks at once shared 6 cores with other jobs, at a load of 25 to 65 on 32 cores. The records and cuts had slots of 1 s on the full preset, and 500 ms on the fast one.

### The verdicts

The counts are pieces of evidence, in three records on the full preset and two on the fast one.
"Held" speaks only of these runs. The last column names [open bugs](../../docs/known-issues.md) and [limits](../../docs/limits.md), staged here or not, and the list has each promise's other known breaches.

| | Promise | Verdict | Full | Fast | Open bugs and limits |
|---|---|---|---|---|---|
| P1 | One block for each finalized height | Held | 384,816 | 214,272 |  |
| P2 | One chain | Held | 209,045 | 120,212 | `offence-without-evidence` |
| P3 | Finality is real | Held | 16,637 | 13,076 |  |
| P4 | Same execution | Held | 99,631 | 46,743 |  |
| P5 | Same fork choice and votes | Not exercised |  |  |  |
| P6 | Finalized blocks are well formed | Held | 7,087 | 4,574 |  |
| P7 | An upgrade switches at one block | Held | 29,913 | 15,455 |  |
| P8 | A reorg rolls back exactly | Held |  | 15,098 |  |
| P9 | One block a slot | Held | 1,227 | 1,176 | `failover`, `other-ways-to-sign-twice`, `unseen-rollback` |
| P10 | One vote a round | Held | 24,433 | 22,761 | `unseen-rollback` |
| P11 | Durable before sent | **Broken** by `unseen-rollback` (note 1). Held through every power cut | 112 broken of 122,602 | 482 broken of 108,826 | `unseen-rollback` |
| P12 | An old or empty disk does not vote | Held | 90 | 28 | `lost-chain-signs-and-accepts`, `unseen-rollback` |
| P13 | A twin is noticed | Held: 274 checks in the trial `standby` |  |  | `failover` |
| P14 | Moving a key is safe | Held | 196 |  |  |
| P15 | No honest validator is punished | Held | 269 | 431 | As P9 and P10 |
| P16 | Finalized height never falls | Held, also in 287 audits after a cut or a kill | 164,861 | 93,117 |  |
| P17 | Finalized state survives | Held. In the power cuts 745 states were also proved | 41,316 | 18,190 |  |
| P18 | An old or empty disk does not answer | Held | 103,212 | 48,230 |  |
| P19 | Caught up means fresh | Held | 74,959 | 30,117 |  |
| P20 | Faults cost time, never a right answer | **Broken,** by P11. No read or receipt was wrong |  |  | As P9 to P12 |
| P21 | A node recovers by itself | Held, within 39.7 s | 473 | 297 | `pruned-peers`, `untrusted-pair-stalls` |
| P22 | A node neither crashes nor hangs | Held | 628,323 | 310,993 |  |
| P23 | Wrong clocks are harmless | Held | 3 |  | `clock-step-past-lock` |
| P24 | Finalized reads never change | Held | 73,608 | 33,898 |  |
| P25 | Finalized reads are right | Held | 94,579 | 47,908 |  |
| P26 | Reads at the head come from one valid block | Held | 63,381 | 32,713 |  |
| P27 | Null means "does not exist" | Held | 24,365 | 12,871 |  |
| P28 | Errors are the documented ones | Held | 612,371 | 321,889 |  |
| P29 | History is kept for as long as stated | Held | 93,881 | 46,266 |  |
| P30 | Proofs are true | Held | 16,630 | 8,432 |  |
| P31 | The finalized feed has no gaps | Held | 10,578 | 10,508 |  |
| P32 | The other feeds are true | Held | 21,907 | 20,546 |  |
| P33 | The next nonce is usable | Held | 210,105 | 102,033 |  |
| P34 | Accepted means kept | Held. In the power cuts all 16,087 were finalized | 41,235 | 21,098 |  |
| P35 | Accepted transactions move with the operator | Held | 40 |  |  |
| P36 | Receipts are honest | Held | 67,932 | 34,405 |  |
| P37 | "Invalid" is final | Held, on next to no evidence | 2 |  |  |
| P38 | A watch tells the truth, in order, and ends | Held | 143,741 | 72,818 |  |
| P39 | A refusal is true | Held | 51,006 | 24,876 |  |
| P40 | Finality pauses only without a quorum | Held. The longest pause with a quorum was 6.8 s | 500 | 316 | `untrusted-pair-stalls`, `bad-ghost-outlasts-the-patch`, `bad-upgrade` |
| P41 | Divergence stops the node | Held | 103 |  |  |
| P42 | No false halt | Held | 71,478 | 35,032 |  |
| P43 | Conflicting finality is reported | Held: 8 checks in the trial `conflicting-finality` |  |  |  |
| P44 | A node joins safely | Held | 4,893 | 2,687 |  |
| P45 | A pair signs only what both nodes accept, and never twice | Held | 2,072 | 1,972 |  |
| P46 | A pair outlives one of its nodes | Held | 3 | 1 | `lone-node-held-back` |
| P47 | A pair's disagreement is safe and loud | Not exercised |  |  |  |
| P48 | Nothing is replayed and no money is made | Held | 40,385 | 20,386 |  |
| P49 | A signature fixes the most that it costs | Held in part: 7,980 fees in `rolling-upgrade` |  |  |  |
| P50 | A new set can finalize | Held |  | 2 |  |
| P51 | Signing twice is punished, and stake stays locked until it can be | Not exercised |  |  | `offence-without-evidence`, `cheap-heads` |
| P52 | Only the council upgrades, and with notice | Held: 30 checks in the trial `council` |  |  | `bad-upgrade` |
| P53 | No peer can stop or starve a node | Not exercised |  |  | `packed-key-updates` |
| P54 | No client can starve another | Not exercised |  |  | `transfer-flood` |
| P55 | RPC and keys are private by default | Not exercised |  |  |  |
| P56 | The sandbox is deterministic and closed | Not exercised |  |  |  |
| P57 | A bad disk is never a wrong answer | Not exercised |  |  |  |
| P58 | Kestrel is Java, and independent of Ordo | Not exercised |  |  |  |
| P59 | Sending again is no error | Held | 1,160 | 636 |  |
| P60 | A node that was away for longer than the lock trusts no old keys | Held: 12 checks in the trial `long-absence` |  |  |  |
| P61 | Only a higher tip replaces | Held | 178 | 131 |  |
| P62 | One payment is not confirmed twice | Held | 2,471 | 1,320 |  |
| P63 | A nonce's fate is true | Held | 15,748 | 8,071 |  |
| P64 | The chain says which process holds a key | Held in part: 12 takeovers from a frozen process in `standby`, with no load |  |  | `failover` |
| P65 | A node gets back what it had accepted | Held, as P33, P34 and P61. `rpc.keepers` was not set |  |  |  |
| P66 | The guide's recipe pays exactly once | Not exercised |  |  |  |
| P67 | New software needs no command, and loses nothing | Held in part: `rolling-upgrade`, three times |  |  |  |
| P68 | An upgrade has a higher version, and metadata | Not exercised |  |  |  |
| P69 | The fast preset keeps every promise | As the column Fast: **broken** only by P11 |  |  |  |
| P70 | Sentries hide a validator, and it outlives either of two | Held in part: finality, and not the hiding | 1 |  |  |
| P71 | A full node that rests costs nobody anything | Held | 1 |  |  |
| P72 | A library that connects too soon is made to wait | Held | 31,133 | 15,955 |  |
| P73 | A public node limits each client, also through a proxy | Not exercised |  |  |  |
| P74 | An archive keeps everything, and finds any transaction | Not exercised |  |  |  |
| P75 | A snapshot needs no trust | Not exercised |  |  |  |
| P76 | A node cannot lie to the light client | Not exercised |  |  |  |
| P77 | An ECDSA account can spend, and nobody can give its payment a second hash | Not exercised |  |  |  |
| P78 | A substitute restarts a halted chain, and undoes nothing | Held in part: the case `bad-upgrade`, on each client. No bad setting was tried |  |  |  |
| P79 | A payment that comes too soon gets a true answer | Held, on little evidence (note 2) |  |  |  |
| P80 | A key does not resume past blocks that it has not read | Not exercised |  |  |  |
| P81 | A pair's signer learns of a standby that took over while it was away | Not exercised |  |  | Both nodes restart first |
| P82 | A halt that needs an operator has a way out | Not exercised |  |  |  |

1. **Machines that were restored with their mirrors forgot what they had signed since,** on both clients. Twice a key then passed beside a vote that it had forgotten, which spec S8.1 allows, and P10's check excuses.
2. **Kestrels accepted 63 payments that were sent while they were still catching up,** within 5.6 s, and answered two with 4006. Another 9,620 got 4001, from either client. The checker judges these under P18, P34 and P39, and they were counted apart from it.

### The runs

Each is `bin/promises` with those words and `--seed`, but for the last two. No run is left out.

| Run | Commit | Seed | Result |
|---|---|---|---|
| `record`, 16 acts | `399882a5` | 210301 | Held. 500 blocks, 17,392 transactions, and 86 starts, 17 of them on an old or empty disk |
| `record --preset fast`, 9 acts | `399882a5` | 210303 | Held. 398 blocks, 6,595 transactions, and 39 starts (6) |
| `record`, 12 acts | `399882a5` | 211101 | **Failed** P11, 112 times (note 1). 315 blocks, 11,576 transactions, and 60 starts (29) |
| `record --preset fast`, 16 acts | `bc9e513e` | 212101 | **Failed** P11, 482 times (note 1). 683 blocks, 13,791 transactions, 69 starts (14), and a reorg of 50 blocks or more on three nodes |
| `record`, 12 acts | `bc9e513e` | 212102 | Held. 324 blocks, 11,417 transactions, and 83 starts (17) |
| `power-cuts --minutes 5` | `399882a5` | 210302 | Held. 137 cuts, 22 of the signer. All 5,555 accepted transactions were finalized. 530 were sought on their node's disk, and 353 on their keeper's |
| `power-cuts --minutes 4 --preset fast` | `399882a5` | 211102 | Held. 98 cuts, 14 of the signer. All 4,481 were finalized. 353 and 153 were sought |
| `power-cuts --minutes 4.5` | `bc9e513e` | 212106 | Held. 111 cuts, 19 of the signer. All 6,051 were finalized. 791 and 490 were sought |
| `power-cuts --first-starts o0,signer` | `bc9e513e` | 213501 | Held. 126 more cuts of an Ordo, and 22 of the signer, with no load |
| `power-cuts --minutes 0.7 --syncs none` | `bc9e513e` | 213502 | The control, which failed as it must. Both clients and the signer forgot signatures, and accepted transactions were lost |
| `trials standby` | `399882a5` | | Held on both clients |
| `trials` | `bc9e513e` | | All four held on both clients |
| `lab run` of `rolling-upgrade` | `bc9e513e` | 212103 to 212105 | All three passed. 7,980 transactions, none lost. The longest pauses were 1.4, 1.3 and 1.5 slots |
| The case `bad-upgrade`, with a substitute | `bc9e513e` | | Held on both clients |

<details><summary>The acts of each record, for <code>--acts</code></summary>

- 210301: `calm,kill-all,kill-one,accept-and-die,signer-faults,empty-disk,pair-loses-a-node,old-data,kill-while-starting,join,pair-restarts-in-a-long-stall,old-data-in-a-stall,journal-lost-beside-its-keeper,stop-all,switch-client,empty-chains-in-a-stall`
- 210303: `short`
- 211101: `calm,old-chain,old-machine,pair-restarts-with-a-laggard,one-keeps-its-chain,old-machine-in-a-stall,old-data-on-over-a-third,journal-lost-while-cut-off,divergence,old-data-slow-clock,journal-lost,kill-over-a-third`
- 212101: `calm,kill-all,signer-faults,empty-disk,pair-loses-a-node,kill-while-starting,old-chain,reorg,journal-lost-beside-its-keeper,old-data-in-a-stall,join,set-change,kill-third,pause-short,pause-all,accept-and-die`
- 212102: `calm,kill-one,upgrade,chaos,sentries,rest-then-pay,clock-steps,cut-off,cut-half-one-way,clock-glitch,empty-chain,kill-all`

</details>

### Not exercised

- The promises so marked, and the cases of open bugs. Of the new rules, no run staged a takeover in blocks that a node had skipped (P80), or while a signer was away (P81).
- The acts `long-absence` and `long-absence-with-payments`. Of the 42 usual ones, 35 ran on the full preset and 21 on the fast one.
- Cuts of a Kestrel's first start, and cuts of a full node.
- The fuzzers, `doctor`, `bin/attack`, `bin/fuzz`, `lab diff`, `lab scripts`, simulated runs, and all other scenarios.
- In a record: a failover, a substitute, `rpc.keepers`, floods, failing disks, slow links, and slots of 6 s.
- Full blocks, or a large state. The load was under 40 transactions a second, so a cut may seldom have met a Kestrel that had several blocks under way.
- Any change after `bc9e513e`.

## 8 January 2027, at `480cbca0` and `de773276`

**The records broke P38, by the new bug `late-usurped`, and P11, by the open bug `unseen-rollback`.** P20 falls with P11. No accepted transaction was lost, and no answer was wrong.
Nothing broke in 269 power cuts under load, 47 of them of a signer, or in the upgrade from `25bae47e`.

The runs were made on 8 January 2027, on new seeds, by a tester who wrote none of the changes since `25bae47e`. Most are at `480cbca0`. Short ones at `de773276` followed a fix to relaying.
Two networks at once shared 6 cores with other jobs, at a load of about 70 on 32 cores. The records and cuts had slots of 1 s on the full preset, and 400 ms on the fast one.

### The verdicts

The counts are pieces of evidence, in two records on each preset.
"Held" speaks only of these runs. The last column names [open bugs](../../docs/known-issues.md), staged here or not, and the list has each promise's other known breaches.

| | Promise | Verdict | Full | Fast | Open bugs |
|---|---|---|---|---|---|
| P1 | One block for each finalized height | Held | 272,652 | 158,176 |  |
| P2 | One chain | Held | 149,037 | 88,936 | `offence-without-evidence` |
| P3 | Finality is real | Held | 12,711 | 9,848 |  |
| P4 | Same execution | Held | 67,059 | 32,137 |  |
| P5 | Same fork choice and votes | Not exercised |  |  |  |
| P6 | Finalized blocks are well formed | Held | 4,991 | 3,726 |  |
| P7 | An upgrade switches at one block | Held | 21,030 | 11,351 |  |
| P8 | A reorg rolls back exactly | Held |  | 11,498 |  |
| P9 | One block a slot | Held | 1,024 | 1,110 | `failover`, `other-ways-to-sign-twice`, `unseen-rollback` |
| P10 | One vote a round | Held | 20,525 | 18,900 | `unseen-rollback` |
| P11 | Durable before sent | **Broken** by `unseen-rollback`. Held through every power cut | 101,611 | 1,462 broken of 83,861 | `unseen-rollback` |
| P12 | An old or empty disk does not vote | Held | 40 | 26 | `lost-chain-signs-and-accepts`, `unseen-rollback` |
| P13 | A twin is noticed | Not exercised |  |  | `failover` |
| P14 | Moving a key is safe | Held | 1,141 |  |  |
| P15 | No honest validator is punished | Held | 202 | 399 | As P9 and P10 |
| P16 | Finalized height never falls | Held, also in 228 audits after a cut or a kill | 117,030 | 69,660 |  |
| P17 | Finalized state survives | Held. In the power cuts 595 states were also proved | 26,389 | 10,455 |  |
| P18 | An old or empty disk does not answer | Held | 74,487 | 34,405 |  |
| P19 | Caught up means fresh | Held | 62,331 | 21,507 |  |
| P20 | Faults cost time, never a right answer | **Broken,** by P11. No read or receipt was wrong |  |  | As P9 to P12 |
| P21 | A node recovers by itself | Held, within 48.6 s | 264 | 165 | `pruned-peers`, `untrusted-pair-stalls` |
| P22 | A node neither crashes nor hangs | Held | 441,263 | 218,181 |  |
| P23 | Wrong clocks are harmless | Held | 1 |  | `clock-step-past-lock` |
| P24 | Finalized reads never change | Held | 46,679 | 22,202 |  |
| P25 | Finalized reads are right | Held | 61,074 | 32,636 |  |
| P26 | Reads at the head come from one valid block | Held | 42,378 | 23,469 |  |
| P27 | Null means "does not exist" | Held | 16,955 | 9,041 |  |
| P28 | Errors are the documented ones | Held | 434,214 | 234,101 |  |
| P29 | History is kept for as long as stated | Held | 62,979 | 30,359 |  |
| P30 | Proofs are true | Held | 10,763 | 5,940 |  |
| P31 | The finalized feed has no gaps | Held | 8,186 | 9,647 |  |
| P32 | The other feeds are true | Held | 17,375 | 18,407 |  |
| P33 | The next nonce is usable | Held | 142,140 | 73,320 |  |
| P34 | Accepted means kept | Held. In the power cuts all 15,174 were finalized | 29,505 | 13,988 |  |
| P35 | Accepted transactions move with the operator | Held | 45 |  |  |
| P36 | Receipts are honest | Held | 48,109 | 23,007 |  |
| P37 | "Invalid" is final | Held, on next to no evidence |  | 1 |  |
| P38 | A watch tells the truth, in order, and ends | **Broken** on Kestrel (note 1) | 2 broken of 106,525 | 50,044 | `late-usurped` |
| P39 | A refusal is true | Held | 37,146 | 16,996 |  |
| P40 | Finality pauses only without a quorum | Held. The longest pause with a quorum was 3.3 s | 281 | 174 | `untrusted-pair-stalls`, `bad-ghost-outlasts-the-patch`, `bad-upgrade` |
| P41 | Divergence stops the node | Held | 102 |  |  |
| P42 | No false halt | Held | 54,028 | 26,130 |  |
| P43 | Conflicting finality is reported | Not exercised |  |  |  |
| P44 | A node joins safely | Held | 3,978 |  |  |
| P45 | A pair signs only what both nodes accept, and never twice | Held | 1,718 | 1,793 |  |
| P46 | A pair outlives one of its nodes | Held |  | 1 | `lone-node-held-back` |
| P47 | A pair's disagreement is safe and loud | Not exercised |  |  |  |
| P48 | Nothing is replayed and no money is made | Held | 28,813 | 13,579 |  |
| P49 | A signature fixes the most that it costs | Held in part: 2,694 fees in `rolling-upgrade` |  |  |  |
| P50 | A new set can finalize | Held |  | 2 |  |
| P51 | Signing twice is punished, and stake stays locked until it can be | Not exercised |  |  | `offence-without-evidence`, `cheap-heads` |
| P52 | Only the council upgrades, and with notice | Not exercised |  |  | `bad-upgrade` |
| P53 | No peer can stop or starve a node | Not exercised |  |  | `packed-key-updates` |
| P54 | No client can starve another | Not exercised |  |  | `transfer-flood` |
| P55 | RPC and keys are private by default | Not exercised |  |  |  |
| P56 | The sandbox is deterministic and closed | Not exercised |  |  |  |
| P57 | A bad disk is never a wrong answer | Not exercised |  |  |  |
| P58 | Kestrel is Java, and independent of Ordo | Not exercised |  |  |  |
| P59 | Sending again is no error | Held | 835 | 411 |  |
| P60 | A node that was away for longer than the lock trusts no old keys | Not exercised |  |  |  |
| P61 | Only a higher tip replaces | Held | 157 | 73 |  |
| P62 | One payment is not confirmed twice | Held | 1,712 | 788 |  |
| P63 | A nonce's fate is true | Held | 10,114 | 5,624 |  |
| P64 | The chain says which process holds a key | Not exercised |  |  | `failover` |
| P65 | A node gets back what it had accepted | Held, as P33, P34 and P61. `rpc.keepers` was not set |  |  |  |
| P66 | The guide's recipe pays exactly once | Not exercised |  |  |  |
| P67 | New software needs no command, and loses nothing | Held in part: `rolling-upgrade` (note 2) |  |  |  |
| P68 | An upgrade has a higher version, and metadata | Not exercised |  |  |  |
| P69 | The fast preset keeps every promise | As the column Fast: **broken** only by P11 |  |  |  |
| P70 | Sentries hide a validator, and it outlives either of two | Held in part: finality, and not the hiding | 1 |  |  |
| P71 | A full node that rests costs nobody anything | Held (note 3) | 2 |  |  |
| P72 | A library that connects too soon is made to wait | Held | 22,484 | 11,638 |  |
| P73 | A public node limits each client, also through a proxy | Not exercised |  |  |  |
| P74 | An archive keeps everything, and finds any transaction | Not exercised |  |  |  |
| P75 | A snapshot needs no trust | Not exercised |  |  |  |
| P76 | A node cannot lie to the light client | Not exercised |  |  |  |
| P77 | An ECDSA account can spend, and nobody can give its payment a second hash | Not exercised |  |  |  |

1. **Two watches did not end.** A Kestrel had accepted two rivals, and a third ran in the last block before a stall. The node finalized that block, but had not said `usurped` when it was killed 38 s later.
   [The journal](../bugs/fixed/late-usurped.md) has the cause.
2. **The new signing rules fall short of two promises as they were worded.** A pair's three processes can no longer be upgraded in any order (P67), and a key with a twin is no longer given up for good (P13). Both are deliberate. The list keeps the old sentences, and says so.
3. **A Kestrel did not always rest.** Ordo's full node rested in both runs of `rest-then-pay`, and Kestrel's in one. In the other it still followed votes after 32 slots with no wallet. Resting is only advised (spec N13.1), and the cause is not known.

### The runs

Each is `bin/promises` with those words and `--seed`, unless it names `lab`.

| Run | Commit | Seed | Result |
|---|---|---|---|
| `record`, 20 acts | `480cbca0` | 181101 | **Failed** P38 twice (note 1). 763 blocks, 24,657 transactions, and 115 starts, 27 of them on an old or empty disk |
| `record --preset fast`, 9 acts | `480cbca0` | 181102 | Held. 612 blocks, 8,941 transactions, 41 starts, and a reorg of 50 blocks or more on four nodes |
| `record`, 2 acts | `de773276` | 182701 | **Failed** to stage a Kestrel's rest (note 3). No promise broke, in 138 blocks, 4,156 transactions and 30 starts |
| `record --preset fast`, 4 acts | `de773276` | 183101 | **Failed** P11, 1,462 times, on a Kestrel and an Ordo that were restored with their mirrors. 370 blocks, 4,638 transactions, and 22 starts |
| `power-cuts --minutes 6` | `480cbca0` | 181103 | Held. 105 cuts, 18 of the signer. All 6,353 accepted transactions were finalized. 571 were sought on their node's disk, and 170 on their keeper's |
| `power-cuts --minutes 5.5 --preset fast` | `480cbca0` | 181104 | Held. 114 cuts, 20 of the signer. All 6,013 were finalized. 553 and 414 were sought |
| `power-cuts --minutes 2.5` | `de773276` | 183102 | Held. 50 cuts, 9 of the signer. All 2,808 were finalized. 324 and 153 were sought |
| `lab run` of `rolling-upgrade` | `480cbca0` | 181105 | Passed. 2,694 transactions, none lost. The longest pause was 1.2 slots |

Four runs at `3d8534d4` tried the new checks, and are not in the counts. Two of power cuts held (175502 and 175503, 65 cuts). Two records broke no promise, but **failed** to stage rest with earlier forms of that act (175501 and 175504).

<details><summary>The acts of each record, for <code>--acts</code></summary>

- 181101: `calm,kill-all,kill-one,accept-and-die,rest-then-pay,kill-while-starting,old-data,signer-faults,empty-disk,journal-lost-beside-its-keeper,upgrade,switch-client,old-data-in-a-stall,join,chaos,sentries,divergence,journal-lost,pause-long,clock-steps`
- 181102: `calm,kill-one,accept-and-die,old-chain,journal-lost-while-cut-off,reorg,pair-loses-a-node,empty-disk,kill-all`
- 182701: `rest-then-pay,old-data-on-over-a-third`
- 183101: `set-change,empty-chain,kill-over-a-third,cut-one-way`

</details>

### Not exercised

- The promises so marked, and the cases of open bugs. At the last check those also broke P10 (`unseen-rollback`) and P21 (`pruned-peers`), and both bugs are still open.
- 16 acts: `clock-glitch`, `cut-half-one-way`, `cut-off`, `empty-chains-in-a-stall`, `kill-third`, `long-absence`, `long-absence-with-payments`, `old-data-slow-clock`, `old-machine`, `old-machine-in-a-stall`, `one-keeps-its-chain`, `pair-restarts-in-a-long-stall`, `pair-restarts-with-a-laggard`, `pause-all`, `pause-short`, `stop-all`. Most others ran on only one preset.
- Cuts of a first start, cuts of a full node, and the control `--syncs none`. The new proof of older states and P72's check have not been seen to fail.
- The trials, the fuzzers, `doctor`, `bin/attack`, `bin/fuzz`, `lab diff`, `lab scripts`, simulated runs, and all other scenarios.
- In a record: a failover, `rpc.keepers`, floods, failing disks, slow links, and slots of 6 s.
- Any change after `de773276`, such as `0d749f4a`.

## 8 January 2027, at `84d9bf92` and `cda06679`

Six records, which played all 40 usual acts, broke only P11, by `unseen-rollback`. A seventh failed through the checker's own fault. Nothing broke in 435 power cuts under load, or in 258 cuts of a first start.
`git show 3d8534d4:docs/results/promises.md` gives the counts and the seeds.

## The current check: `e5f7a0cb` and `82aa150d`

These runs were made on 6 January 2027, on new seeds, by someone who wrote none of the code or its fixes. Several networks at once shared 16 cores with other jobs, at a load of up to 196 on 32 cores.
**The records broke only P11, by `unseen-rollback`. Staged cases of open bugs still break P10, P21, P33, P34, P37 and P40,** and P20 falls with them. No new bug was found. One run of `pairs-failover` missed its bound on waiting.

Most runs are at `e5f7a0cb`, where two records played all 40 usual acts between them. Two fixes to Kestrel's signer followed, `1e8fc0d1` and `82aa150d`, and only short runs with pairs were made on those.
The counts are the records' pieces of evidence. The third record is at `82aa150d`.

"Held" speaks only of these runs. **A promise with an entry in the last column has an open breach,** from [the README's list](../../docs/known-issues.md), whether or not it was staged here.

| | Promise | Verdict | Seed 145101 | Seed 145102 | Seed 151203 | Open bugs |
|---|---|---|---|---|---|---|
| P1 | One block for each finalized height | Held | 176,350 | 225,138 | 48,836 |  |
| P2 | One chain | Held | 95,888 | 120,687 | 26,422 | `offence-without-evidence` |
| P3 | Finality is real | Held | 7,713 | 8,118 | 2,004 |  |
| P4 | Same execution | Held, also in `lab diff` | 37,944 | 50,590 | 12,954 |  |
| P5 | Same fork choice and votes | Held: `lab scripts` |  |  |  |  |
| P6 | Finalized blocks are well formed | Held | 3,125 | 4,036 | 853 |  |
| P7 | An upgrade switches at one block | Held | 11,549 | 15,146 | 3,929 |  |
| P8 | A reorg rolls back exactly | Held |  | 21,064 |  |  |
| P9 | One block a slot | Held | 698 | 936 | 146 | `failover`, `other-ways-to-sign-twice`, `unseen-rollback` |
| P10 | One vote a round | Held in the records. **Broken** by the case `unseen-rollback` | 12,785 | 13,838 | 3,270 | `failover`, `unseen-rollback` |
| P11 | Durable before sent | **Broken** by `unseen-rollback`. Held through 111 power cuts | 1,147 broken of 63,547 | 22 broken of 70,614 | 13,764 | `unseen-rollback` |
| P12 | An old or empty disk does not vote | Held | 36 | 52 |  | `lost-chain-signs-and-accepts`, `unseen-rollback` |
| P13 | A twin is noticed | Held: the trial `standby` (150) |  |  |  | `failover` |
| P14 | Moving a key is safe | Held | 659 |  |  |  |
| P15 | No honest validator is punished | Held | 132 | 124 | 30 | As P9 and P10 |
| P16 | Finalized height never falls | Held | 75,589 | 96,085 | 21,342 |  |
| P17 | Finalized state survives | Held | 12,157 | 16,461 | 4,827 |  |
| P18 | An old or empty disk does not answer | Held | 44,747 | 78,605 | 6,097 |  |
| P19 | Caught up means fresh | Held | 23,272 | 50,472 | 9,228 |  |
| P20 | Faults cost time, never a right answer | **Broken**, by P10, P11, P33 and P37. No read or receipt in the records was wrong |  |  |  | Any wrong answer or signature in this column |
| P21 | A node recovers by itself | Held in the records, within 46.3 s. **Broken** by the case `pruned-peers`, and with P40 | 242 | 242 | 66 | `pruned-peers`, `slow-link-never-catches-up`, `log-gap`, `untrusted-pair-stalls` |
| P22 | A node neither crashes nor hangs | Held | 249,528 | 348,150 | 76,469 |  |
| P23 | Wrong clocks are harmless | Held. No step was larger than the lock | 2 | 1 |  | `clock-step-past-lock` |
| P24 | Finalized reads never change | Held | 24,941 | 31,756 | 9,397 |  |
| P25 | Finalized reads are right | Held | 33,596 | 42,713 | 12,154 |  |
| P26 | Reads at the head come from one valid block | Held | 24,225 | 31,529 | 7,791 |  |
| P27 | Null means "does not exist" | Held | 10,099 | 13,677 | 2,836 |  |
| P28 | Errors are the documented ones | Held | 253,973 | 349,944 | 76,929 |  |
| P29 | History is kept for as long as stated | Held | 34,500 | 44,120 | 11,945 |  |
| P30 | Proofs are true | Held | 5,939 | 7,765 | 2,076 |  |
| P31 | The finalized feed has no gaps | Held | 5,866 | 6,973 | 1,292 |  |
| P32 | The other feeds are true | Held | 12,255 | 14,897 | 2,612 |  |
| P33 | The next nonce is usable | Held in the records (note 2). **Broken** by a script, on Kestrel | 97,019 | 125,830 | 26,995 | `lost-disk-gives-out-nonce` |
| P34 | Accepted means kept | Held in the records, the power cuts and the case `one-copy`. **Broken** with P33 | 18,449 | 24,831 | 4,582 | `lost-disk-gives-out-nonce`, `untipped-rival-replaces` |
| P35 | Accepted transactions move with the operator | Held | 54 |  |  |  |
| P36 | Receipts are honest | Held | 30,706 | 40,981 | 7,573 |  |
| P37 | "Invalid" is final | Held in the records. **Broken** by a script | 128 | 142 | 40 | `invalid-after-replacing-pays-twice` |
| P38 | A watch tells the truth, in order, and ends | Held | 66,987 | 93,411 | 16,173 |  |
| P39 | A refusal is true | Held | 21,593 | 33,784 | 5,373 |  |
| P40 | Finality pauses only without a quorum | Held in the records, where the longest pause with a quorum was 9.5 s. **Broken** by scripts (notes 3 and 4) | 258 | 254 | 70 | `untrusted-pair-stalls`, `slow-link-never-catches-up`, `bad-ghost-outlasts-the-patch`, `liar-locks-the-key`, `bad-upgrade` |
| P41 | Divergence stops the node | Held | 108 |  |  |  |
| P42 | No false halt | Held | 33,300 | 46,490 | 9,442 | `false-alarm-after-heal` |
| P43 | Conflicting finality is reported | Held: the trial `conflicting-finality` (8) |  |  |  |  |
| P44 | A node joins safely | Held |  | 2,437 |  |  |
| P45 | A pair signs only what both nodes accept, and never twice | Held, also in the staged failovers | 1,203 | 1,186 | 198 | `liar-locks-the-key` |
| P46 | A pair outlives one of its nodes | Held in the records and `pairs-failover`. **Broken** by a script at `e5f7a0cb`, and mended since (note 4) |  | 3 | 2 | `lone-node-held-back` |
| P47 | A pair's disagreement is safe and loud | Held in part: `short/pairs-disagree`, with one bug, in Kestrel |  |  |  |  |
| P48 | Nothing is replayed and no money is made | Held | 18,120 | 24,497 | 4,497 |  |
| P49 | A signature fixes the most that it costs | Held in part: 46,800 fees in `pairs-failover`. No flood was run |  |  |  |  |
| P50 | A new set can finalize | Held | 2 |  |  |  |
| P51 | Signing twice is punished, and stake stays locked until it can be | Held in part: `short/stake` slashed the key that voted twice |  |  |  | `offence-without-evidence`, `cheap-heads` |
| P52 | Only the council upgrades, and with notice | Held: the trial `council` (30) |  |  |  | `bad-upgrade` |
| P53 | No peer can stop or starve a node | Held in part: the peer fuzzer. No attack was run |  |  |  | `packed-key-updates` |
| P54 | No client can starve another | Held in part: the RPC fuzzer. No attack was run |  |  |  | `transfer-flood` |
| P55 | RPC and keys are private by default | Held: ten requests and an open seed file, on each client |  |  |  |  |
| P56 | The sandbox is deterministic and closed | Held in part: `lab diff` |  |  |  |  |
| P57 | A bad disk is never a wrong answer | Held in part, at `29d7077b`: `bad-disk`, and full disks |  |  |  |  |
| P58 | Kestrel is Java, and independent of Ordo | Not exercised: it takes a reader of both clients |  |  |  |  |
| P59 | Sending again is no error | Held | 529 | 671 | 128 |  |
| P60 | A node that was away for longer than the lock trusts no old keys | Held: the trial `long-absence` (12) |  |  |  |  |

1. **No promise's own sentence is weaker than in the list's first form.** P34's is stronger, P59 and P60 are new, and P34 and P49 have lost their known breaches.
   Four have gained one: P23, P33, P37 and P39. Those of P33 and P37 are new since `4d8e7a86`. P39's also says that error 4006 is not judged as a refusal.
2. **The stricter checks of next nonces (spec R1.1) raised no alarm.** In the two long records they judged 2,036 nonces beside a payment with an era.
3. **[`untrusted-pair-stalls`](../bugs/open/untrusted-pair-stalls.md)** was watched for 280 slots, twice. After 160, one run stopped the pair's deaf node, and the other gave it its links back. Finality returned in neither.
4. **[`unjudged-drafts-halt`](../bugs/fixed/unjudged-drafts-halt.md)** was found by another tester while these ran. Here it halted one of two runs at `e5f7a0cb`, and none of three after its fix.
   [`held-wish-passes-partner`](../bugs/fixed/held-wish-passes-partner.md) also breaks P45 at `e5f7a0cb`. The simulator found it, no run here staged it, and `82aa150d` mends it.

| Run | Commit | Seed | Result |
|---|---|---|---|
| `record`, half the acts | `e5f7a0cb` | 145101 | **Failed** P11, 1,147 times, in both clients, all on nodes that were restored with their mirrors. 78 starts, 21 on an old or empty disk; 601 blocks and 18,120 transactions |
| `record`, the other half | `e5f7a0cb` | 145102 | **Failed** P11, 22 times, likewise. Two passes beside a forgotten vote were excused. 98 starts, 41 on an old or empty disk; 761 blocks and 24,497 transactions |
| `record --slot 300`, `long-absence-with-payments` | `e5f7a0cb` | 145107 | Held, over 4,099 transactions |
| `power-cuts`, 5 minutes | `e5f7a0cb` | 145103 | Held. 111 cuts; all 5,487 accepted transactions were finalized. 516 were sought on their node's disk, and 197 on their keeper's |
| `trials`, all four on both clients | `e5f7a0cb` | | Held |
| `fuzz-peer` and `fuzz-rpc` for 45 s, and `fuzz-peer --member` for 30 s, on both clients | `e5f7a0cb` | 145104 to 145106 | No node exited. Under the RPC floods other calls waited at most 85 ms on Kestrel and 715 ms on Ordo, which grew from 146 to 771 MiB |
| `short/pairs-disagree`, `short/stake`, `pairs-failover` | `e5f7a0cb` | 145109 to 145111 | Passed. The last lost none of 46,800 transactions |
| `lab diff --rounds 1`; `lab scripts` | `e5f7a0cb` | 145112; 145113 | No mismatch, in 11,293 transactions and 300 scripts |
| The case `one-copy`, on both clients | `e5f7a0cb` | | Held |
| The cases `unseen-rollback` and `pruned-peers`, on both clients | `e5f7a0cb` | | **Failed**, all four, as they must while those bugs are open |
| `record`, 4 acts | `1e8fc0d1` | 151001 | **Failed** P11, 430 times, by `unseen-rollback`. All else held, over 6,355 transactions |
| `record`, 4 acts | `82aa150d` | 151203 | Held, over 4,497 transactions and 37 starts. It restored no mirror |
| `short/pairs-disagree` | `82aa150d` | 151204 | Passed |
| `pairs-failover` | `82aa150d` | 151201 | **Failed** its bound on waiting, with no violation: p99 10.0 s during the fault, against 9. None of 46,983 transactions was lost. Up to three other networks shared its cores; we did not show that this was the cause |
| `pairs-failover`, run by a developer to find that cause | `b7a1f1f5`, with the same code | 151201 | Passed, alone on 32 cores, with a p99 of 6.6 s over the whole run. That points to the crowding, and does not undo the miss |
| `record`, 5 acts | `29d7077b` | 144304 | Held, over 6,370 transactions |
| `short/stake`, `short/pairs-disagree`, `bad-disk` | `29d7077b` | 144303, 144305, 144306 | Passed |
| `lab diff --rounds 1`; `lab scripts` | `29d7077b` | 144301; 144302 | No mismatch, in 11,434 transactions and 1,000 scripts |
| `bin/fuzz` | `29d7077b` | | Did not start: it was run offline, and could not fetch Jazzer |

Between `29d7077b` and `e5f7a0cb`, only Kestrel's signer and its watches changed.

The rest used other testers' scripts, which are not in the repository. Those that stage a case ran it once in each form, and most have a fixed seed or take theirs from the clock.

| Run | Commit | Result |
|---|---|---|
| Failovers to a standby: `lagging-node-consents`, `fail-over-signer-never-waits` and `pair-back-through-a-full-node` in two forms each, and a return at a handover | `e5f7a0cb` | No slot was sealed twice in the 7 runs. One **ended in a stall** with an untrusted log, as in note 3 |
| `lagging-node-consents`, twice and once; `fail-over-signer-never-waits`, at the second commit | `1e8fc0d1`; `82aa150d` | No slot was sealed twice in the 4 runs |
| `untrusted-pair-stalls` | `e5f7a0cb` | **Failed** P21 and P40 in both runs (note 3) |
| `unjudged-drafts-halt` | `e5f7a0cb`; `1e8fc0d1`; `82aa150d` | **Failed** P40 and P46 in 1 of 2 runs; held in 2; held in 1 |
| `invalid-after-replacing-pays-twice` | `e5f7a0cb` | **Failed** P37: 32 of 200 wallets paid twice, 19 through Kestrel and 13 through Ordo |
| `lost-disk-gives-out-nonce`, on Kestrel | `e5f7a0cb` | **Failed** P33 and P34: it gave out the nonce of an accepted payment, and the transfer that took it was accepted and never finalized |
| A payment expires at the head alone, on both clients | `29d7077b`; `e5f7a0cb` | Held: both gave 4005 for the next nonce, and the payment was finalized |
| Wallets that watch, replace and resend, under faults, with seed 145114 | `e5f7a0cb` | Held |
| Foreign `Origin` and `Host`, the signing history, and an open seed file | `29d7077b`; `e5f7a0cb` | Held |
| The folders of the journal, the log and the mirror fill up in turn, on both clients | `29d7077b` | Held. No accepted transaction was missing |
| A second checker, with a pair, elections, old chains and failing writes, with seed 151002 | `1e8fc0d1` | Held, over 1,794 accepted transactions |

<details><summary>The acts of each record, for <code>--acts</code></summary>

- 145101: `calm,kill-one,old-data-in-a-stall,kill-while-starting,old-data,cut-off,stop-all,set-change,kill-over-a-third,empty-disk,journal-lost,cut-half-one-way,kill-third,old-machine,journal-lost-beside-its-keeper,clock-glitch,switch-client,pause-long,accept-and-die,divergence,old-data-slow-clock`
- 145102: `calm,old-data-on-over-a-third,pair-restarts-in-a-long-stall,pause-short,pause-all,chaos,join,pair-restarts-with-a-laggard,empty-chains-in-a-stall,one-keeps-its-chain,kill-all,upgrade,reorg,old-machine-in-a-stall,cut-one-way,journal-lost-while-cut-off,empty-chain,old-chain,clock-steps,pair-loses-a-node,signer-faults`
- 151001: `calm,signer-faults,pair-loses-a-node,set-change,pair-restarts-with-a-laggard`
- 151203: `calm,signer-faults,pair-loses-a-node,pair-restarts-with-a-laggard,kill-all`
- 144304: `calm,reorg,old-data-in-a-stall,kill-over-a-third,cut-half-one-way,clock-steps`

</details>

Earlier that day, at `eea68d7a`, a developer ran `bin/attack --short` with seed 160402, and all 48 attacks were withstood.

**Not exercised:** P58, the open bugs that no row names, all 40 acts in one record, the act `long-absence`, `--first-starts`, the control `--syncs none`, `doctor`, `bin/attack`, `bin/fuzz`, the floods and other scenarios, and slow links.
Only `pairs-failover` had slots of 6 s. At `82aa150d` there were no power cuts, trials or fuzzers.

## 6 January 2027, at `dbd4bca1`

Another tester made these before that day's last fixes, with several networks on 6 cores.
**The records broke only P11, by `unseen-rollback`, and P20 with it. The newly found [`slow-link-never-catches-up`](../bugs/fixed/slow-link-never-catches-up.md) broke P21 and P40.**
P13, P43, P52 to P54, P58 and P60 were not exercised. P47, P49, P51, P56 and P57 held in part, and the others held.

| Run | Seed | Result |
|---|---|---|
| `record`, all 40 acts | 131801 | **Failed** P11, 1,048 times of 167,161, in both clients. Two passes beside a forgotten vote were excused. 171 starts, 66 on an old or empty disk; 1,589 blocks and 54,425 transactions. The slowest recovery took 65 s |
| `record --slot 300`, `long-absence-with-payments` | 131807 | Held, over 4,815 transactions |
| `power-cuts`, 5 minutes | 131802 | Held. 103 cuts; all 5,192 accepted transactions were finalized |
| `lab scripts`; `lab diff` | 131803; 131806 | No mismatch, in 200 scripts and 11,037 transactions |
| `short/pairs-disagree`; `short/stake` | 131804; 131805 | Held |
| `pairs-failover` | 131808 | Not judged: its check did not finish in time |
| A second checker: full disks, limits and lost chains; a pair and elections | 1; 3 | Held, over 3,954 and 2,627 accepted transactions. The first's reports of P29 were the script's fault |
| The same, all Ordo, with slots of 400 ms | 2 | **Missed** P21's deadline once: a restarted Ordo imported nothing for 83 s. The script's relay was seconds late, so the cause is open. Nothing was lost |
| Slow links, with slots of 6 s, seven runs | | **Failed** P21 and P40 at 10 Mbit/s, in both clients. Both caught up at 25 |
| Scripts for P46, P55 and P57: frozen folders, foreign requests and full disks | | Held |

## 6 January 2027, at `4d8e7a86`

These were made by someone who wrote none of the code or its fixes. Two records played all 40 usual acts between them.
**They broke only P11, by `unseen-rollback`. The cases of two open bugs broke P10 and P21,** and P20 fell with them.
Meanwhile another tester found [`restart-forgets-to-yield`](../bugs/fixed/restart-forgets-to-yield.md), which broke P9, P13 and P15 in 5 of 9 runs, and is mended since.
P5, P47, P49, P51 and P55 to P58 were not exercised. P53 and P54 held in part, and the others held.

| Run | Commit | Seed | Result |
|---|---|---|---|
| `record`, half the acts | `4d8e7a86` | 111201 | **Failed** P11, 653 times, all on nodes that were restored with their mirrors. 104 starts, 33 on an old or empty disk; 655 blocks and 20,226 transactions |
| `record`, the other half | `4d8e7a86` | 111202 | **Failed** P11, 135 times, likewise. One pass beside a forgotten vote was excused. 81 starts, 26 on an old or empty disk; 680 blocks and 22,328 transactions |
| `power-cuts`, 5 minutes | `4d8e7a86` | 111204 | Held. 184 cuts; 6,290 of 6,291 accepted transactions were seen finalized, and one was not judged, by a gap in the check that is closed since. 989 were sought on their node's disk, and 506 on their keeper's |
| `power-cuts` | `4d8e7a86` | 111203 | Not judged. It was stopped after two minutes, with no failure so far, to leave the cores to the records |
| `power-cuts`, 6 minutes | `1ffdec26` | 110601 | Held. 205 cuts; all 7,086 accepted transactions were finalized. 1,052 were sought on their node's disk, and 612 on their keeper's |
| `trials`, all four on both clients | Both | | Held |
| `fuzz-peer` and `fuzz-rpc` for 45 s, and `fuzz-peer --member` for 30 s, on both clients | `4d8e7a86` | 111205 to 111207 | No node exited |
| The same for 60, 60 and 45 s | `1ffdec26`; Ordo's last two at `4d8e7a86` | 110602 to 110604 | No node exited. Empty POSTs once kept another call to Ordo waiting for 1.1 s |
| The case `one-copy`, on both clients | `4d8e7a86` | | Held |
| The cases `unseen-rollback` and `pruned-peers`, on both clients | `4d8e7a86` | | **Failed**, all four, as they must while those bugs are open. A first try of `pruned-peers` on Kestrel was stopped for load, unjudged |

**Before those,** another tester made two records, and staged failovers with scripts that are not in the repository.

| Run | Commit | Seed | Result |
|---|---|---|---|
| `record`, all 40 acts, on 6 overloaded cores | `4f801f8f` | 930611 | **Failed** P11, 496 times of 151,871, by `unseen-rollback`. All else that a record judges held, over 1,601 blocks and 45,167 transactions |
| `record`, 11 acts | `c56f3b46` | 930614 | **Failed** P11, 554 times of 34,514, by `unseen-rollback`. All else that it judged held |
| Failovers to an empty standby | Before their fixes | | **Failed** P9, P13 and P15 in both clients, by [`cut-at-handover-seals-twice`](../bugs/fixed/cut-at-handover-seals-twice.md) and [`lease-kept-by-a-full-node`](../bugs/fixed/lease-kept-by-a-full-node.md), both mended since. All 4 double seals were reported and finalized (P51) |
| A pair restarts in a stall, with one node deaf and 35 blocks behind | `c56f3b46` | | **Failed** P42 once, with [a false alarm](../bugs/open/pair-misses.md) for 16 slots, and in none of 4 runs that staged it. Nothing was lost, and it is mended since |

## 6 January 2027, at `aaf0399b` and `7d96b73b`

These runs were made by someone who wrote none of the fixes: first at `aaf0399b`, and then on new seeds at `7d96b73b`, which had the latest changes to either client. Several networks at once shared 15 cores.
**At both commits the records broke only P11, by `unseen-rollback`. The cases of two open bugs still break P10 and P21,** and P20 falls with P10 and P11. Notes 1 and 2 broke at the first commit, and held at the second.

At each commit, two records played all 40 acts between them, each half of them after `calm`. The counts are pieces of evidence in those two together, or in the trial named.
"Held" speaks only of these runs. The breaches that [the known issues](../../docs/known-issues.md) name were not staged, but for those two.

| | Promise | Verdict | `aaf0399b` | `7d96b73b` |
|---|---|---|---|---|
| P1 | One block for each finalized height | Held | 336,254 | 354,640 |
| P2 | One chain | Held | 181,569 | 191,732 |
| P3 | Finality is real | Held | 13,442 | 14,412 |
| P4 | Same execution | Held | 82,505 | 85,130 |
| P5 | Same fork choice and votes | Not exercised |  |  |
| P6 | Finalized blocks are well formed | Held | 5,800 | 6,134 |
| P7 | An upgrade switches at one block | Held | 27,011 | 27,430 |
| P8 | A reorg rolls back exactly | Held | 21,619 | 2,298 |
| P9 | One block a slot | Held | 1,074 | 1,197 |
| P10 | One vote a round | Held in the records. **Broken** by the case `unseen-rollback`, in both clients | 19,550 | 21,102 |
| P11 | Durable before sent | **Broken** by `unseen-rollback`, in both clients. Held through 359 power cuts | 445 broken of 104,020 | 742 broken of 110,077 |
| P12 | An old or empty disk does not vote | Held | 86 | 88 |
| P13 | A twin is noticed | Held: the trial `standby` | 140 | 133 |
| P14 | Moving a key is safe | Held | 1,313 | 1,238 |
| P15 | No honest validator is punished | Held | 193 | 244 |
| P16 | Finalized height never falls | Held | 143,657 | 151,312 |
| P17 | Finalized state survives | Held | 34,267 | 33,322 |
| P18 | An old or empty disk does not answer | Held | 120,293 | 113,004 |
| P19 | Caught up means fresh | Held | 44,695 | 55,069 |
| P20 | Faults cost time, never a right answer | **Broken**, by P10 and P11. No read or receipt in the records was wrong. See also note 1 |  |  |
| P21 | A node recovers by itself | Held in the records, within 14.0 s. **Broken** by the case `pruned-peers`, in both clients | 484 | 484 |
| P22 | A node neither crashes nor hangs | Held | 483,620 | 514,222 |
| P23 | Wrong clocks are harmless | Held in the records. No step was larger than the lock | 3 | 3 |
| P24 | Finalized reads never change | Held | 61,430 | 61,561 |
| P25 | Finalized reads are right | Held | 78,370 | 79,273 |
| P26 | Reads at the head come from one valid block | Held | 52,865 | 54,639 |
| P27 | Null means "does not exist" | Held | 21,934 | 22,700 |
| P28 | Errors are the documented ones | Held | 482,308 | 513,141 |
| P29 | History is kept for as long as stated | Held | 79,441 | 80,836 |
| P30 | Proofs are true | Held | 13,454 | 13,994 |
| P31 | The finalized feed has no gaps | Held | 9,138 | 9,744 |
| P32 | The other feeds are true | Held | 18,807 | 20,391 |
| P33 | The next nonce is usable | Held | 161,921 | 168,803 |
| P34 | Accepted means kept | Held in the records, the power cuts and the case `one-copy`. **Broken** at `aaf0399b` by an Ordo of a pair (note 2) | 36,646 | 39,032 |
| P35 | Accepted transactions move with the operator | Held | 47 | 46 |
| P36 | Receipts are honest | Held | 60,484 | 64,387 |
| P37 | "Invalid" is final | Held | 243 | 248 |
| P38 | A watch tells the truth, in order, and ends | Held | 126,274 | 135,721 |
| P39 | A refusal is true | Held | 41,482 | 46,027 |
| P40 | Finality pauses only without a quorum | Held | 512 | 512 |
| P41 | Divergence stops the node | Held | 109 | 109 |
| P42 | No false halt | Held | 58,076 | 63,618 |
| P43 | Conflicting finality is reported | Held: the trial `conflicting-finality` | 8 | 8 |
| P44 | A node joins safely | Held | 4,422 | 7,702 |
| P45 | A pair signs only what both nodes accept, and never twice | Held | 1,671 | 1,812 |
| P46 | A pair outlives one of its nodes | Held | 3 | 3 |
| P47 | A pair's disagreement is safe and loud | Not exercised |  |  |
| P48 | Nothing is replayed and no money is made | Held | 36,014 | 38,379 |
| P49 | A signature fixes the most that it costs | Not exercised |  |  |
| P50 | A new set can finalize | Held | 2 | 2 |
| P51 | Signing twice is punished, and stake stays locked until it can be | Not exercised |  |  |
| P52 | Only the council upgrades, and with notice | Held: the trial `council` | 30 | 30 |
| P53 | No peer can stop or starve a node | Held in part: the peer fuzzer. No attack was run |  |  |
| P54 | No client can starve another | Held in part: the RPC fuzzer. No attack was run |  |  |
| P55 | RPC and keys are private by default | Not exercised |  |  |
| P56 | The sandbox is deterministic and closed | Not exercised |  |  |
| P57 | A bad disk is never a wrong answer | Not exercised |  |  |
| P58 | Kestrel is Java, and independent of Ordo | Not exercised |  |  |
| P59 | Sending again is no error | Held | 1,039 | 1,030 |
| P60 | A node that was away for longer than the lock trusts no old keys | Held: the trial `long-absence` | 12 | 12 |

1. **The guide let a wallet pay twice.** After `joined-node-finds-nothing` it said to ask another node, and a null from one that was cut off then counted. Every answer was true. Since `e67e03ec` a null counts only from the node that gave the 1010.
2. **An Ordo behind a signer with every key accepted with one copy,** and lost the payment with its disk. That is `sufficient-pair-one-copy`, which was mended in Kestrel before that commit, and in Ordo just after.
3. **`accepted-then-killed` no longer has a rival chain that is finalized during the cut.** Its cut-off side now has 4 keys of 12, so that it goes on sealing, and the other 8 are no quorum. With 3 of 11 they were.
   Its bounds are unchanged and its blocks still lose, but it no longer stages the example of spec R5. The history checker's check 31, by reading, is stricter than before.

| Run | Commit | Seed | Result |
|---|---|---|---|
| `record`, half the acts | `aaf0399b` | 63701 | **Failed** P11, 344 times. 82 starts, 28 on an old or empty disk; 404 blocks and 15,743 transactions |
| `record`, the other half | `aaf0399b` | 63702 | **Failed** P11, 101 times. 100 starts, 35 on an old or empty disk; 538 blocks and 20,271 transactions |
| `record --slot 300`: `long-absence-with-payments`; `long-absence` | `aaf0399b` | 63705; 63706 | Held, over 4,417 and 4,217 transactions. These are not in the counts above |
| `power-cuts`, 5 minutes | `aaf0399b` | 63703 | Held. 185 cuts; all 5,887 accepted transactions were finalized |
| `trials`, all four on both clients | Both | | Held |
| `accepted-then-killed` | `aaf0399b` | 63704 | Passed: 96,174 finalized, none lost, 29 blocks orphaned (note 3) |
| `record`, half the acts | `7d96b73b` | 65801 | Held. 81 starts, 27 on an old or empty disk; 456 blocks and 16,986 transactions |
| `record`, the other half | `7d96b73b` | 65802 | **Failed** P11, 742 times. 104 starts, 34 on an old or empty disk; 573 blocks and 21,393 transactions |
| `power-cuts`, 5 minutes | `7d96b73b` | 65803 | Held. 174 cuts; all 6,099 accepted transactions were finalized |
| `fuzz-peer` and `fuzz-rpc` for 45 s, and `fuzz-peer --member` for 30 s, on both clients | `7d96b73b` | 65804; 65805 | No node exited |
| The case `one-copy`, on both clients | `7d96b73b` | | Held |
| The cases `unseen-rollback` and `pruned-peers`, on both clients | `7d96b73b` | | **Failed**, all four, as they must while those bugs are open |

The rest used scripts that are not in the repository.

| Run | Commit | Result |
|---|---|---|
| Eight payments, sent again and again to a node that is cut off, then healed, restarted and cut off again, on both clients | `aaf0399b` | Held. None got 1016, though new ones did (R5.3). An earlier sighting of 1016 just after 4006 was of other bytes |
| 20 wallets send again while a stall ends, and the search lags by up to 56 blocks | `aaf0399b` | Held. Each paid once |
| Note 1, staged | `aaf0399b`; `7d96b73b` | **Failed** both times, and held when the other node was not cut off. With the new procedure it held, in one run |
| Note 2, staged, on both clients | `aaf0399b`; `7d96b73b` | Kestrel held and Ordo **failed**. Then both answered 4006 |
| A long stall, with slots of 60 ms | `aaf0399b` | Not judged. One try had slots that were too short to start, and the next was stopped for want of time while a validator caught up |
| A stall of 10,600 blocks, with slots of 60 ms | `7d96b73b` | Held. Each client had accepted two payments 9,400 blocks before its end, one of them behind a gap. All four were finalized, and none was told `dropped` |

**Not exercised:** the promises so marked, all 40 acts in one record, the long outages at `7d96b73b`, `--first-starts`, `bin/attack`, the other scenarios, a second checker, and slots of 6 s.

The same code, run by its authors: `bin/lab sim --seed 70707 --runs 2000` had no violation, `bin/lab scripts --seed 70708 --scripts 1000` no mismatch, and `bin/lab diff --seed 70709 --rounds 1` none in 11,102 transactions.

## 6 January 2027

These runs were made by someone who wrote none of the fixes, with both clients as at `742b21bd`. Later fixes are not judged here. Several networks at once shared seven cores.
**But for a fault of the recorder, the two full records broke only P11, by `unseen-rollback`. Other runs broke P10, P21, P23, P33, P34, P40, P42 and P46,** and notes 1 to 4 are new. P20 falls with them.

Each record played all 39 acts. A second checker, which shares no code with the first and is not in the repository, judged both again for P1 to P3, P6, P9, P10, P16, P22, P24 to P28, P31, P33, P34, P36 to P39, P42 and P48.
It found nothing more. The counts are the first checker's pieces of evidence.

| | Promise | Verdict | Seed 52827 | Seed 52841 |
|---|---|---|---|---|
| P1 | One block for each finalized height | Held | 401,240 | 346,052 |
| P2 | One chain | Held | 216,477 | 186,315 |
| P3 | Finality is real | Held | 15,857 | 13,289 |
| P4 | Same execution | Held | 92,498 | 82,144 |
| P5 | Same fork choice and votes | Held: 300 scripts, with no mismatch |  |  |
| P6 | Finalized blocks are well formed | Held | 6,845 | 6,002 |
| P7 | An upgrade switches at one block | Held | 29,628 | 25,924 |
| P8 | A reorg rolls back exactly | Held | 101,153 | 73,353 |
| P9 | One block a slot | Held | 1,316 | 1,156 |
| P10 | One vote a round | Held in the records. **Broken** by the case `unseen-rollback`, in both clients | 23,988 | 19,774 |
| P11 | Durable before sent | **Broken** in both records by `unseen-rollback`, in both clients. Held through 150 power cuts | 425 broken of 129,683 | 792 broken of 105,706 |
| P12 | An old or empty disk does not vote | Held | 90 | 78 |
| P13 | A twin is noticed | Held: the trial `standby` (146 pieces of evidence), and the attack `twin-key` |  |  |
| P14 | Moving a key is safe | Held | 1,698 | 1,925 |
| P15 | No honest validator is punished | Held | 245 | 208 |
| P16 | Finalized height never falls | Held | 170,385 | 146,919 |
| P17 | Finalized state survives | Held | 30,974 | 31,517 |
| P18 | An old or empty disk does not answer | Held | 136,438 | 157,337 |
| P19 | Caught up means fresh | Held | 68,615 | 68,623 |
| P20 | Faults cost time, never a right answer | **Broken**, by P10 and P11. No read or receipt was wrong |  |  |
| P21 | A node recovers by itself | Held in the records, within 22.1 s. **Broken** by the case `pruned-peers`, in both clients, and with P40 by note 1 | 440 | 440 |
| P22 | A node neither crashes nor hangs | Held. The two exits were the recorder's fault (note 5) | 2 broken of 581,402 | 513,918 |
| P23 | Wrong clocks are harmless | Held in the records. **Broken** by a step larger than the lock (note 4) | 3 | 3 |
| P24 | Finalized reads never change | Held | 65,186 | 58,071 |
| P25 | Finalized reads are right | Held | 84,558 | 75,257 |
| P26 | Reads at the head come from one valid block | Held | 60,364 | 52,077 |
| P27 | Null means "does not exist" | Held | 25,213 | 22,310 |
| P28 | Errors are the documented ones | Held | 579,934 | 511,930 |
| P29 | History is kept for as long as stated | Held | 90,143 | 79,277 |
| P30 | Proofs are true | Held | 15,070 | 13,361 |
| P31 | The finalized feed has no gaps | Held | 11,283 | 9,650 |
| P32 | The other feeds are true | Held | 23,215 | 19,990 |
| P33 | The next nonce is usable | Held in the records. **Broken** for a sender that cannot pay (note 3) | 193,578 | 166,800 |
| P34 | Accepted means kept | Held in the records, and through the power cuts. **Broken** by the case `one-copy`, in both clients, and by note 3 | 45,116 | 39,055 |
| P35 | Accepted transactions move with the operator | Held | 33 | 43 |
| P36 | Receipts are honest | Held | 74,541 | 64,525 |
| P37 | "Invalid" is final | Held | 282 | 206 |
| P38 | A watch tells the truth, in order, and ends | Held | 160,192 | 139,853 |
| P39 | A refusal is true | Held | 51,547 | 45,397 |
| P40 | Finality pauses only without a quorum | Held in the records. **Broken** by a pair's deaf node (note 1) | 467 | 467 |
| P41 | Divergence stops the node | Held in the second record. The first did not stage it (note 5) | 2 broken of 4 | 100 |
| P42 | No false halt | Held in the records. **Broken** by false alarms of a pair (notes 1 and 2) | 72,548 | 63,918 |
| P43 | Conflicting finality is reported | Held: the trial `conflicting-finality` (8) |  |  |
| P44 | A node joins safely | Held | 11,148 | 3,194 |
| P45 | A pair signs only what both nodes accept, and never twice | Held | 2,098 | 1,751 |
| P46 | A pair outlives one of its nodes | Held in the records. **Broken** by a pair's deaf node (note 1) | 3 | 3 |
| P47 | A pair's disagreement is safe and loud | Held in part: `short/pairs-disagree`, with the bug in Kestrel. The bound of two slots was not exercised |  |  |
| P48 | Nothing is replayed and no money is made | Held | 44,306 | 38,418 |
| P49 | A signature fixes the most that it costs | Held in part: 11,938 fees in three scenarios. None had a flood, so twice the quote was not exercised |  |  |
| P50 | A new set can finalize | Held | 2 | 2 |
| P51 | Signing twice is punished, and stake stays locked until it can be | Held in part: `short/stake` slashed a key that voted twice. Sealing twice was not exercised |  |  |
| P52 | Only the council upgrades, and with notice | Held: the trial `council` (30) |  |  |
| P53 | No peer can stop or starve a node | Held in part: the peer fuzzer, `junk-headers` and `false-entries`, which **failed** once (see the runs). The other attacks were not run |  |  |
| P54 | No client can starve another | Held in part: the RPC fuzzer, `idle-sockets`, `query-flood` and `pool-squat`. The other attacks were not run |  |  |
| P55 | RPC and keys are private by default | Held in part: `rpc-from-a-web-page` and `open-seed-file`. Nobody asked for the signing history from another machine |  |  |
| P56 | The sandbox is deterministic and closed | Held in part: one round of `bin/lab diff`, with 11,109 transactions. `bin/fuzz` was not run |  |  |
| P57 | A bad disk is never a wrong answer | Held: `bad-disk` on six nodes, with six kinds of failure and six of damage |  |  |
| P58 | Kestrel is Java, and independent of Ordo | Not exercised. It takes a reader of both clients |  |  |
| P59 | Sending again is no error | Held | 1,271 | 1,021 |
| P60 | A node that was away for longer than the lock trusts no old keys | Held: the trial `long-absence` (12) |  |  |

1. **A deaf node stops its pair.** One node of a pair is down for over 64 blocks, and returns with its signer but no peers. Its partner shows it every block, but only the latest votes, which are out of its reach (spec F3).
   It answers `votes` for ever, which is not being late, so the signer waits for it. Finality that needed the pair stopped, with a false alarm, until that node was stopped again. Both clients do this.
2. **A false alarm after a restart.** One node of a pair is cut off, and its partner restarts. The partner answers `better`, but shows its chain only once it wishes something, and the signer raises the alarm first (spec G11).
3. **The next nonce can be that of a kept transaction,** while its sender cannot pay, as spec R1.1 says. In both clients a payment that took the nonce replaced an accepted put. An Ordo also gave such a nonce when the block that funded the sender was lost.
4. **A clock that steps ahead by more than the lock** stops a running node until it steps back, however soon, as spec F12 says. Nothing was lost.
5. A Kestrel with a planted bug could not start from the cache of `bin/rehearse`, and exited twice. Since `3f4a43f6` the recorder starts it without the cache.

| Run | Seed | Result |
|---|---|---|
| `record`, all acts | 52827 | **Failed** P11, and P22 and P41 by note 5. 161 starts, 59 on an old or empty disk; 1,171 blocks and 44,306 transactions |
| `record`, all acts, with the recorder of `3f4a43f6` | 52841 | **Failed** P11. 164 starts, 58 on an old or empty disk; 1,016 blocks and 38,418 transactions |
| `power-cuts`, 5 minutes | 52827 | Held. 150 cuts; all 6,590 accepted transactions were finalized |
| `trials`, all four on both clients | | Held |
| `fuzz-peer` and `fuzz-rpc`, on both clients, with `--seconds 30` | 52827 | No node exited |
| The cases `one-copy`, `unseen-rollback` and `pruned-peers`, on both clients | | **Failed**, all six, as they must while those bugs are open |
| The first case of `disagreement-goes-unreported`, on both clients | | Held |
| `short/pairs-disagree`, `short/stake`; `bad-disk` with two steady nodes | 52831; 52835 | Passed |
| `bin/lab scripts`; `bin/lab diff --rounds 1` | 52832; 52833 | No mismatch |
| `bin/attack --short`, eight attacks | 52834 | **Failed** `false-entries`: a Kestrel wanted no untipped transaction in 3 of 12 looks. It ran at low priority on crowded cores. Run again alone, that attack was withstood |

The rest used scripts that are not in the repository. The random runs have four or five nodes, and kill, pause and cut them and give them old or empty disks. Their wallets replace, expire, drain, reorder and resend.

| Run | Seed | Result |
|---|---|---|
| Random: four singles; a pair whose signer loses its log; a line of full nodes; a pair with one node down | 1; 7; 9; 11 | Held, over 9,871 finalized transactions |
| Random: a pair | 3 | **Failed** P42 (note 2). Two more reports were the script's fault, which took a lagging node for a current one |
| Random: a pair with one node cut off throughout | 10 | **Failed** P42 three times. The last was note 1, and the stall lasted to the run's end, with 220 accepted transactions still waiting |
| Note 1, staged | 21, 22, 24; 23, 25 | **Failed** all three times, after 70 or 75 blocks away. Held after 40 and 30 |
| Note 2, staged | 1 to 3; 4; 5 | **Failed** in 3 of 14 turns. The cut alone and the restart alone held in 6 turns each. So did three turns with slots of 6 s |
| Notes 3 and 4, staged | 1 | **Failed** on both clients. Held with a sender that could pay, and with a step below the lock |
| A split of two against two, for 2,500 blocks | 2 | Held. Finality was back in 20 s |
| A stall of 9,400 blocks | 8 | Both payments that were accepted in it were finalized. But Ordo ended its watch with `dropped` when finality passed 8,192, before any block could have held the payment (P34's known breach) |
| An Ordo is killed as it answers a submission, 25 times | 6 | Held for 670 nonces. A first try ended on a fault of the script |

**Not exercised:** P58, the parts that the table names, the records' long outages, `--first-starts`, and nearly everything with slots of 6 s.

## After the last fix

S4 gained two lines after the full run below, because of its P12, and Ordo had two small mends. One shorter record was then made at `9e18f5c3`, on ten cores, by an author of some fixes:

    bin/promises record --seed 36301 --acts calm,empty-chain,kill-over-a-third,old-data,pause-long,empty-chains-in-a-stall,kill-all,old-machine,cut-one-way,switch-client,stop-all,accept-and-die

It has the acts that broke P12, and the six that the full run never reached: 56 starts, 14 of them on an old or empty disk, and 7,505 finalized transactions.
**P12 held in all 24 cases.** P11 broke in 86 of 20,341, all by `unseen-rollback`. Every other promise that it exercised held, and the slowest recovery took 12.7 s.
It had no change of set, reorg or upgrade, and no power cuts were made on that commit.

## The last full run

This is `bin/promises record --seed 35201` at `01156674`, made by someone who wrote none of the fixes. **It broke P11 and P12, missed a deadline, and it was not whole.**
The machine was so crowded that time ran out, and the record was judged as far as its 21st minute: 29 of 38 acts, 107 starts, 1,149 finalized blocks and 39,103 finalized transactions.
Not in the table: the end of `pair-loses-a-node`, `clock-glitch`, `chaos`, `kill-over-a-third`, `kill-all`, `stop-all`, `pause-long`, `cut-one-way` and `empty-chain`.
**After that, it missed the deadline of P21 and P40.** When `chaos` ended, several nodes had to fetch some 1,300 blocks again. All advanced steadily, but two Ordos took 100 and 107 s, where the bound is 90.
A second cut, made in that stall, covers the first three of those acts. It showed no new wrong answer or signature. Its 1,570 unresolved transactions were all settled later, and its 11 unfinished returns were those just told of.
The counts below are from the first cut. They are of pieces of evidence, such as answers or signatures.

| | Promise | Verdict | Judged | Broken |
|---|---|---|---|---|
| P1 | One block for each finalized height | Held | 360,512 | 0 |
| P2 | One chain | Held | 194,838 | 0 |
| P3 | Finality is real | Held | 14,582 | 0 |
| P4 | Same execution | Held | 77,637 | 0 |
| P5 | Same fork choice and votes | Not exercised |  |  |
| P6 | Finalized blocks are well formed | Held | 6,071 | 0 |
| P7 | An upgrade switches at one block | Held | 23,972 | 0 |
| P8 | A reorg rolls back exactly | Held | 25,077 | 0 |
| P9 | One block a slot | Held | 1,357 | 0 |
| P10 | One vote a round | Held | 23,772 | 0 |
| P11 | Durable before sent | **Broken**. `unseen-rollback`, in both clients | 122,509 | 105 |
| P12 | An old or empty disk does not vote | **Broken**. Eight returning nodes sealed below their finalized heights: six Kestrels and two Ordos (note 3). None voted too early | 66 | 8 |
| P13 | A twin is noticed | Not exercised |  |  |
| P14 | Moving a key is safe | Held | 3,189 | 0 |
| P15 | No honest validator is punished | Held | 239 | 0 |
| P16 | Finalized height never falls | Held | 153,399 | 0 |
| P17 | Finalized state survives | Held | 22,598 | 0 |
| P18 | An old or empty disk does not answer | Held | 136,932 | 0 |
| P19 | Caught up means fresh | Held | 56,744 | 0 |
| P20 | Faults cost time, never a right answer | **Broken**, by P11 and P12. No client's read or receipt was wrong |  |  |
| P21 | A node recovers by itself | Held in the part that was judged; **missed** later | 330 | 0 |
| P22 | A node neither crashes nor hangs | Held | 497,657 | 0 |
| P23 | Wrong clocks are harmless | Held | 2 | 0 |
| P24 | Finalized reads never change | Held | 50,142 | 0 |
| P25 | Finalized reads are right | Held | 66,815 | 0 |
| P26 | Reads at the head come from one valid block | Held | 50,196 | 0 |
| P27 | Null means "does not exist" | Held | 22,563 | 0 |
| P28 | Errors are the documented ones | Held | 501,302 | 0 |
| P29 | History is kept for as long as stated | Held | 70,971 | 0 |
| P30 | Proofs are true | Held | 12,223 | 0 |
| P31 | The finalized feed has no gaps | Held | 11,079 | 0 |
| P32 | The other feeds are true | Held | 23,347 | 0 |
| P33 | The next nonce is usable | Held | 176,547 | 0 |
| P34 | Accepted means kept | Held, but for 43 still in flight (see below) | 39,860 | 43 |
| P35 | Accepted transactions move with the operator | Held | 40 | 0 |
| P36 | Receipts are honest | Held | 65,960 | 0 |
| P37 | "Invalid" is final | Held | 261 | 0 |
| P38 | A watch tells the truth, in order, and ends | Held | 142,388 | 0 |
| P39 | A refusal is true | Held | 47,533 | 0 |
| P40 | Finality pauses only without a quorum | Held in the part that was judged; **missed** later | 351 | 0 |
| P41 | Divergence stops the node | Held | 93 | 0 |
| P42 | No false halt | Held | 69,474 | 0 |
| P43 | Conflicting finality is reported | Not exercised |  |  |
| P44 | A node joins safely | Held | 2,137 | 0 |
| P45 | A pair signs only what both nodes accept, and never twice | Held | 2,116 | 0 |
| P46 | A pair outlives one of its nodes | Held | 1 | 0 |
| P47 | A pair's disagreement is safe and loud | Not exercised |  |  |
| P48 | Nothing is replayed and no money is made | Held | 39,103 | 0 |
| P49 | A signature fixes the most that it costs | Not exercised |  |  |
| P50 | A new set can finalize | Held | 2 | 0 |
| P51 | Signing twice is punished, and stake stays locked until it can be | Not exercised |  |  |
| P52 | Only the council upgrades, and with notice | Not exercised |  |  |
| P53 | No peer can stop or starve a node | Not exercised |  |  |
| P54 | No client can starve another | Not exercised |  |  |
| P55 | RPC and keys are private by default | Not exercised |  |  |
| P56 | The sandbox is deterministic and closed | Not exercised |  |  |
| P57 | A bad disk is never a wrong answer | Not exercised |  |  |
| P58 | Kestrel is Java, and independent of Ordo | Not exercised |  |  |
| P59 | Sending again is no error | Held | 1,077 | 0 |
| P60 | A node that was away for longer than the lock trusts no old keys | Not exercised |  |  |

P34's 43 were accepted in the last 27 s before the record was cut. By a separate look at the rest of the record, each was finalized soon after, or beaten by its sender's rival.
"Held" speaks of this run alone. [The known issues](../../docs/known-issues.md) have breaches that it did not stage.

## The runs of `bin/promises`

Each was made by someone who wrote none of the fixes, on three to six cores of a machine of 32 whose load was 20 to 160. Every run is here, failed ones too.
The first two used the scripts from which [`bin/promises`](../../checks/promises/README.md) was made. On the first record, both forms of the checker gave the same counts, but for one check that is new.

| Part | Seed | Commit | Result |
|---|---|---|---|
| `record`, all acts | 16594 | `a6ae5b88`, before the fixes | **Failed**, and stopped after 30 acts. It showed `status-goes-back`, `lost-chain-signs-and-accepts`, `next-nonce-loses-a-payment`, `justification-becomes-null`, `pair-node-cannot-catch-up` and `unseen-rollback`. New: `false-pair-alarm` (P42) |
| `power-cuts`, 3 minutes | 16594 | `a6ae5b88` | Held. 99 cuts; all 4,171 accepted transactions were finalized |
| `record`, short | 27011 | `8070968f` | **Failed**: `status-goes-back` and `lost-chain-signs-and-accepts`, which were not yet mended |
| `doctor`, on that record | | | The first try **missed** the lie for P59, which it told of a transaction that had a rival. The second caught all 21 that the record has a line for |
| `power-cuts`, 1.5 minutes | 27012 | `8070968f` | Held. 40 cuts; all 2,202 accepted transactions were finalized |
| `power-cuts --syncs none` | 27013 | `8070968f` | Failed, as the control must: forgotten signatures, two second votes, and 138 lost transactions |
| `fuzz-peer` on Kestrel with `--member`, and on Ordo; `fuzz-rpc` on Kestrel | 27014 | `8070968f` | No node exited. Floods of failed upgrades delayed other calls by up to 7.4 s, on crowded cores, and Netty logged one leaked buffer |
| `record`, all acts | 27015 | `55c98c9f` | **Failed**. Not yet mended: seals below the finalized height (P12), and Ordo's status (P16). `unseen-rollback`. New: `status-times-out` (P28), and a second form of `false-pair-alarm` (P42). P41 was not staged (note 1) |
| `record`, 16 acts | 27016 | `fb9bf268` | **Failed** P41 alone, which was again not staged (note 1). All else held, over 15,161 transactions and 56 starts |
| `record`, 9 acts of restored machines and old folders | 27017 | Passes (spec S8.1), before they were merged | **Failed** P26, P30 and P32 on the node with the planted bug (note 2). `unseen-rollback`. No key signed twice, finality always came back, and P41 held |
| All parts, `--short` | 27018 | `ee131b2a`, before passes | Held. The record had 6,176 transactions and 39 starts. 59 power cuts lost none of 2,313 accepted transactions. No fuzzed node exited. Under the RPC floods other calls waited at most 30 ms on Kestrel and 877 ms on Ordo, which grew from 143 to 752 MiB |
| `record --slot 300`, the two long absences | 35101 | `fe95455d` | **Failed** P21 and P40 once, with no wrong answer. After 280 blocks away, a Kestrel was back in 104 s, where the bound is 90. It shared its cores with a second network at a load of 120, and imported about 10 blocks a second. All 10,283 accepted transactions were kept |
| `record`, `journal-lost-while-cut-off` | 35102 | `fe95455d` | **Failed** P34 by `one-copy`, as it must while that is open: 1 of 2,242 was lost. All else held |
| `doctor`, on that record | | `fe95455d`, with the stricter checker | Caught all 23 lies that the record has a line for |
| `record`, short | 35103 | The same | **Failed** P12: two Kestrels sealed below their finalized heights (note 3). **Failed** P22: [`submissions-hang-after-a-pause`](../bugs/fixed/submissions-hang-after-a-pause.md), which was new. 22 answers took over 30 s |
| `record`, 7 acts of restored machines, a planted bug and a change of client | 35104 | The same | **Failed** P12 twice more (note 3). `unseen-rollback`. One key passed beside a vote that it had forgotten |
| `record`, 12 acts, 7 of them with pauses | 35105 | `295a9b99` | Held, over 6,704 transactions. The hang did not show, though it was not yet mended |
| `record`, all acts | 35201 | `01156674` | **Failed** P12 (note 3), and a deadline of P21 and P40. `unseen-rollback`. Stopped for want of time: [see above](#the-last-full-run) |
| `power-cuts`, 5 minutes | 35202 | `01156674` | Held. 79 cuts; all 6,470 accepted transactions were finalized |
| `power-cuts --first-starts k0,o0,signer` | 35203 | `01156674` | **Stopped** after 20 minutes for want of time, with no verdict. It had reported no failure |
| `fuzz-peer`, as a stranger and with `--member`, and `fuzz-rpc`, each on both clients | 35204, 35205, 35206 | `01156674` | No node exited. Under the RPC floods other calls waited at most 34 ms on Kestrel and 1,195 ms on Ordo, which grew from 148 to 787 MiB |
| `record`, 11 acts of lost disks | 35301 | `539d0d68`, a trial of a cure for note 3 | **Failed** P21 and P40: on three crowded cores, an Ordo with an empty chain took up to 120 s to return. `unseen-rollback`. P12 held for 8 returns. Stopped for want of time, and judged as far as its 4th act, with 52 transactions unresolved (P34) |

1. The batch that shows the planted bug paid its own sender, so the bug changed nothing. The batch now has a fixed payee.
2. That node authored the batch itself, and answered for its own block, which all others rejected. The checker no longer judges such a node's reads on such a fork. Judged again, the record shows only `unseen-rollback`.
3. A node that was still fetching old blocks had entered the live round, so its key was no longer ahead (spec S1). One sealed #97, though it had finalized #138 before it lost its chain. No slot was sealed twice, and no such block was finalized.

`unseen-rollback` shows here as P11: a machine that was restored with its mirror has a trusted log that lacks what it had signed.

**None of these runs exercised** P5, P13, P43, P47, P49, P51 to P58 or P60. P20 holds when all others do.

### What the checker excuses

A second reader compared the list with its first form, and found no promise weaker. That reader also judged the checker's five new excuses, and narrowed three at `153913da`.

| Excuse | Verdict |
|---|---|
| A planted node's reads on a fork that shows its bug | Sound. Its finalized reads are still judged |
| A pass beside an earlier vote, after a restored mirror | It also hid two different passes in one place, which P10 forbids. That is now reported, under `unseen-rollback`. No run has shown it |
| A lower `progress` while `finalized` is null | It covered any loss, even of the journal alone. Now the chain must have been lost. P16 still lists what remains as a known breach |
| 4005 is judged as 1010 | Sound, but any refusal of a payment with an era was excused. Now the era must be in doubt. Nothing checks that a node which lags gives 4005, and not 1010 |
| A lock of 100,000 slots | Sound, and shorter than a real one. But no node ever expires, so P60 is not exercised |

## The scenarios

Every run of a [scenario](../../docs/scenarios.md) is judged by all the checks of the
[history checker](../../checks/history/README.md), which also says what a history cannot show. This part lists its
checks, names the scenario that gives each check the most to judge, and lists the runs made. It was drawn up by someone who wrote neither client.

| | Promise | Check | Tested hardest by |
|---|---|---|---|
| 1 | Honest nodes agree on each finalized hash and root | `agreement` | `steady`, `divergence-stall` |
| 2 | All that is final lies on one chain | `one-chain` | `deep-reorg` |
| 3 | A quorum signed whatever is called final | `real-finality` | `divergence-halt`, `steady` |
| 4 | No key seals two blocks in a slot | `no-double-block` | `crash-loop`, `old-disk`, `power-cuts` |
| 5 | No key votes twice | `no-double-vote` | the same, and `switch-client` |
| 6 | A signature is durable before it is sent | `durable-before-sent` | `power-cuts` |
| 7 | A node's finalized height never falls | `finalized-height-never-falls` | `power-cuts`, `old-disk` |
| 8 | Finalized state survives a restart | `state-survives` | `power-cuts`, `bad-disk` |
| 9 | Finalized reads never change | `finalized-reads-never-change` | all |
| 10 | A read at the head is of one valid block | `best-reads` | `deep-reorg` |
| 11 | Divergence stops the node | `divergence-stops-the-node` | `divergence-halt` |
| 12 | Nothing else does | `no-false-halt` | `divergence-halt`, `divergence-stall`, `bad-disk` |
| 13 | Finality pauses only without a quorum | `pauses-are-limited` | `crash-loop`, `long-stall`, `hostile-peers` |
| 14 | Both clients choose the same fork | `same-fork-choice` | [`lab scripts`](../../docs/conformance.md); a history shows only a weak form |
| 15 | Both execute alike | `same-execution` | [`lab diff`](../../docs/differential-testing.md), `steady` |
| 16 | All switch programs at the same block | `upgrade` | `upgrade-during-restarts`, `deep-reorg` |
| 17 | A deep reorg leaves no trace | `exact-rollback` | `deep-reorg` |
| 18 | Receipts are honest | `honest-receipts` | `steady`, `deep-reorg` |
| 19 | Finalized reads equal an independent model's | `right-answers` | all |
| 20 | Blocks keep to their limits | `block-limits` | `steady` |
| 21 | "Invalid" means never finalized (R2) | `invalid-is-final` | `all-faults`, `wallets` |
| 22 | A watch is true, in order, and ends, also at expiry (R2) | `watches` | the same |
| 23 to 25 | Nonces are unused, feeds have no gaps, and justifications are kept (R1, R2, F11) | `nonces`, `feeds`, `kept-justifications` | the same |
| 26 | A node with an old or empty disk catches up before it answers (S9) | `catching-up` | `old-disk`, `all-faults` |
| 27, 28 | A sound node answers, and its keys vote again with nobody stepping in | `nodes-answer`, `keys-vote` | `all-faults`, `pairs-signer` |
| 29, 30 | No fault gets an honest key slashed, or makes it withhold its draw | `no-honest-key-slashed`, `honest-draws` | `stake`, `clock-faults`, `all-faults` |
| 31 | Accepted means kept, through a power cut, a reorg, a stall, a flood or a change of client (R5) | `accepted-is-kept` | `blackouts`, `all-faults`, `switch-client` |
| 32 | A set takes over only if a quorum of it was just running | `live-handovers` | `evicted-handover` |
| 33 | A signature fixes the most that it can cost | `fee-ceilings` | `all-faults`, `floods/` |
| 34 | Events account for every balance and fee | `ledger-from-events` | all |
| 35 | One client's bug gets nothing invalid signed by a pair | `pairs-sign-nothing-invalid` | `pairs-disagree` |

The checker does not judge these. A scenario's own bounds and steps do.

| Promise | Held by |
|---|---|
| A wallet with a fresh quote pays at most twice that | `most_over_quote`, in `all-faults` and `floods/` |
| A pair's payments go on when one client crashes, hangs or disagrees, and the last raises an alarm | `pairs-crash`, `pairs-disagree` |
| Finality is back within ten slots of right clocks | The deadline that `clock-faults` gives check 13 |

## What no record checks

- **A signer's log after a power cut (6).** The lab does not read it. A loss would show only as a second signature (4, 5).
- **Which transaction goes first.** The model knows prices, and not priorities. Check 31 forgives a wait while blocks are over half full. So no check sees a flood that holds the price down, or shuts payments out: the bounds of `floods/` must.
- **An accepted transaction that is behind a gap, or that expires** before its node has had a deadline, or a quarter of the era if that is shorter, and then three blocks with room (31).
- **R4's shares and R5.1's reserves.** [The attacks](../../docs/results/attacks.md) test them.
- **That a pair alarms within two slots, notices a twin, and bears a node that floods its signer; and its other kinds of bug.** The simulator and [generated bugs](../../docs/results/pairs.md) test them.
- **A full queue for seats.** No scenario has 32 candidates. `model.test.ts` fills one, and holds the program to the model there.
- **That elections starve no change, and seat newcomers in time.** The model computes each election from the program's description. Whether that description keeps its promises is left to the program's fuzzer and the simulator.
- **The full size.** These runs have some tens of nodes at most and small states, and most have slots of 1 to 1.5 s.

## The latest runs

Each is `bin/lab run lab/scenarios/NAME.toml --seed S`, on three or seven cores of a busy machine of 32. No power was cut, and no node diverged or had a planted bug, so checks 11 and 35 had nothing to judge.
Both clients changed between these commits, and only `deep-reorg` ran at the last.

**The checker found no wrong answer, second signature or lost transaction. One run missed a deadline, and one a bound on the price.**

| Scenario | Seeds | Commit | Result |
|---|---|---|---|
| `deep-reorg` | 91721 | `8284eabd` | Passed, with a reorg of 56 blocks and an orphaned upgrade |
| `all-faults` | 91711 | `f85763de` | Passed, with a stall of 104 blocks. 8,173 accepted transactions were finalized. Some 1,200 more were replaced, outrun by a rival or an expiry, or refused by the program |
| `stake`, `wallets` | 91712, 91713 | `f85763de` | Passed |
| `all-faults` | 91701 | `ee2cfe67` | **Failed**, with no violation: the price peaked at 1.5, where the scenario asks for 2. Short blocks and transfers with no expiry kept the flood from moving it at first, and then its own old backlog did. That is [a known issue](known-faults.md#fees-and-floods) |
| `clock-faults`, `pairs-signer`, `old-disk`, `accepted-then-killed`, `evicted-handover`, `led-restart`, `accepted-then-killed-ordo` | 91702 to 91708, in that order | `ee2cfe67` | Passed |
| `accepted-then-resynced` | 1, twice | `4176caa9` or just after, then `ee2cfe67` | The first **failed** check 13: finality took 7.0 s to return, against 5.6. The validator had no start cache, shared its cores with another network, and took 5.6 s to start. With the cache and its own cores, it passed |

Check 31 was also tried on a real loss. In a run of `accepted-then-resynced`, the node's saved transactions were deleted while it was down. The check reported 24 of the 36 as lost, and counted the others as refused by the program.
In its earlier form, which allowed a whole deadline however short the era, it took all 36 for expired.

### At `6dcd3756`

Each was run once on a fresh seed, on one otherwise idle VM of 8 cores. `blackouts` had 4 cores, and its power was cut from outside.

**The checker found no violation in any. One run missed its bounds on waiting.**

| Scenario | Seeds | Result |
|---|---|---|
| `all-faults` | 82601, 82611 | Passed. Kills, pauses, wrong clocks, old and empty disks, failing signers, an election, an upgrade, a flood, and a stall of 98 and 97 blocks. About 8,000 accepted transactions were finalized in each. Some 1,200 more were replaced, outrun by a rival or an expiry, or refused by the program |
| `blackouts` | 82602 | Passed. **Ten power cuts of the whole network.** 30,441 accepted transactions were finalized, 745 of them first in a block after the cut. 347 more were accepted as `future`, behind a gap that their wallets did not live to fill. Finality was back within 14.4 s |
| `pairs-disagree` | 82621 | Passed. None of 46,667 signatures of pairs was for an invalid block. p99 9.4 s with the bug in Ordo, and 13.0 s in Kestrel |
| `pairs-crash` | 82631 | **Failed**, with nothing lost: p99 13.6 s when the Kestrels exit and 15.3 s when they crash, against 9. The other four faults gave 6.4 to 7.9 s. All 15 processes shared the VM, and [starting Kestrels saturated it](../../docs/results/pairs.md#on-one-machine) |
| `clock-faults`, `old-disk`, `stake` | 82641 to 82643 | Passed |
| `pairs-signer`, `switch-client`, `divergence-halt` | 82651 to 82653 | Passed |

Earlier the same day there were these, also with no violation.

| Scenario | Seeds | Commit | Result |
|---|---|---|---|
| `all-faults`, first form | 74101 | `17202de6`, with the new checks | **Failed** two bounds. Its count of lost transactions took in rivals and expired payments. And its wallets with no expiry kept the flood from moving the price, which is [a known issue](known-faults.md#fees-and-floods); they now tip |
| `blackouts` | 74102 | The same | Passed, with five cuts |
| `all-faults` | 74103 | `6d8610f8` | Passed |
| `pairs-signer`, `clock-faults`, `old-disk`, `switch-client`, `stake`, `bad-disk`, `divergence-halt` | 74111 to 74117 | `6d8610f8` | Passed |

## Runs of the first version

Each is `bin/lab run lab/scenarios/NAME.toml --seed S`. "VM" is one otherwise idle VM of 8 cores. "Shared" is a VM of 32 cores
whose load from other jobs was 30 to 140. Failed runs are listed too, and [the journal](../decisions/testing/fault-testing.md) explains them.

| Scenario | Seeds | Commit | Where | Result |
|---|---|---|---|---|
| `steady` | 4101 | not recorded | shared | Passed, but slower than the next. The journal has its figures |
| `steady` | 41 | 12849f2 | VM | Passed. 359,785 transactions, none lost; p50 3.79 s, **p99 6.78 s**, max 7.21 s |
| `local-600-keys` | 7002 | 125a39e | shared | **Failed**, with no violation: p99 16.4 s against 9 |
| `local-200` | 7001 | 125a39e | shared | **Stopped** after 90 s, unjudged: its 200 nodes got 7.6 cores in all, and finality fell 45 s behind |
| `local-200` | 7003 | 9e0eb58 | shared, but lightly | Passed: p99 7.27 s, none lost |
| `deep-reorg` | 9101, 9102, 9103 | c51723e | VM | Passed. About 60 blocks and an upgrade orphaned; finality 6.4 to 7.4 s after healing |
| `crash-loop` | 9401, 9402, 9403 | c51723e | VM | Passed. Slowest of each run's six resumptions: 8.4, 8.7 and 11.8 s, against 13 s |
| `crash-loop` | 9501, 9502 | e05f52c | VM | Passed: 9.2 and 7.0 s |
| `crash-loop` | 1 | not recorded | shared | **Failed**: Kestrel was slow to start |
| `upgrade-during-restarts` | 9201, 9202, 9203 | c51723e | VM | **Failed**, with no violation: the judge miscounted the nodes that were down |
| `upgrade-during-restarts` | the same three | 38b7aee | VM | Passed, with six of 20 nodes down at the upgrade |
| `long-stall` | 9301, 9302, 9303 | c51723e | VM | Passed. Over 2,000 blocks without finality, which was back 24 to 32 s after the absent nodes were launched. Peak resident memory: Kestrel 580 MB with a heap of 256, Ordo 315 MB |
| `divergence-halt` | 101, 102, 103 | 38b7aee | VM | Passed. All eight Kestrel nodes stopped, three of them on returning across two set changes |
| `divergence-stall` | 1 | 38b7aee | VM | **Failed**: finality never resumed, since the patched Ordo kept its bad blocks |
| `divergence-stall` | 111, 112, 113 | 125a39e | VM | Passed. Stalls of 28 to 38 blocks; all were voting 4.2 s after the last patch |
| `old-disk` | 1; 124, 125, 127 | 38b7aee; 125a39e | VM | Passed, in a weaker form that cut nobody off |
| `old-disk` | 501, 502, 503 | 4f9a7b9 | VM | Passed |
| `switch-client` | 1; 136, 137, 138 | 38b7aee; 125a39e | VM | Passed. Voting again within 8.2 s of the stop, against 30 s |
| `bad-disk` | 1 | 38b7aee | VM | **Failed**, and void: the lab could not yet make Ordo's database writes fail |
| `bad-disk` | 401, 402, 403 | 4f9a7b9 | VM | Passed |
| `hostile-peers` | 1 | 38b7aee | VM | **Failed**: the judge timed votes from a traitor's, and the load named a node that never started |
| `hostile-peers` | 301, 302, 303 | 4f9a7b9 | VM | 301 passed. The others **failed**, with no violation: Kestrel took 1,353 and 1,301 MB against 1,200, and in 302 Ordo's victims had 89% of their votes on time, against 95% |
| `hostile-peers` | the same three | 9e0eb58 | VM | Passed. Of the victims, Kestrel had at least 99.3% of its votes on time in 904 MB, and Ordo 96.4% in 915 MB. No block was late |
| `power-cuts` | 51 | 12849f2 | 11 VMs | Passed. **150 power cuts**, each of a machine with one validator of each client; seven times all ten were cut at once. Finality was back within 6.6 s |

Unsynced writes were lost in those 150 cuts. Some nodes were cut again before they could be questioned, so of the 300 restarts the checker
judged 258 for promise 6, over 109,482 signatures, and 281 for promise 7.

### At `1fb2378`

That commit has the fixes for all of the above. The seeds were fresh, and each was run once. [The audit](../decisions/testing/audit.md) passed there too.

| Scenario | Seeds | Where | Result |
|---|---|---|---|
| `long-stall`, `deep-reorg`, `upgrade-during-restarts`, `divergence-halt`, `divergence-stall`, `old-disk`, `switch-client`, `bad-disk` | 8301 to 8308, in that order | shared | Passed |
| `local-600-keys` | 7004 | 32 cores, idle | Passed: p99 6.98 s, none lost |
| `hostile-peers` | 8401, 8402, 8403 | VM | Passed |
| `crash-loop` | 8411, 8412, 8413 | VM | Passed. Slowest resumptions: 6.3, 8.7 and 6.8 s |
| `power-cuts`, with `--set state.fillers=1000000 --set streams.everyday.rate=400` | 52 | 11 VMs | Passed. **130 power cuts**, six times of all ten machines. 192,487 transactions, none lost; finality was back within 4.6 s |

That load makes Kestrel write [row files](../decisions/node/row-files.md), which the lighter scenarios barely do. Each Kestrel node ended with about 410, of which about 190 had been rewritten.

### At `23b1be0` and `32e02e6`

After calls were [replayed](../decisions/execution/replaying-calls.md), every scenario was run again on VMs of 8 cores. Three missed deadlines at `23b1be0`, with no wrong answer or second signature:
nodes that start together [were slow](../decisions/node/starting-together.md). `32e02e6` changes only the JVM's flags, and the same seeds were run on it. [The audit](../decisions/testing/audit.md) passed at both.

| Scenario | Seeds | `23b1be0`, with no start cache unless said | `32e02e6` |
|---|---|---|---|
| `crash-loop` | 8711, 18140, 8712 | **Failed**, **failed**, passed: 15.0, 15.0 and 12.3 s against 13. With the cache 8711 **failed** (14.1), and 8712 and 8713 passed | Passed: 10.5, 9.9 and 10.8 s |
| `old-disk` | 8606, 8616, 8626 | 8606 **failed**. With the cache it and 8616 passed, and 8626 **failed** | Passed |
| `long-stall` | 8601 | **Failed**: 64 s against 60 | Passed: 38 s |
| `deep-reorg`, `upgrade-during-restarts`, `divergence-halt`, `divergence-stall`, `switch-client`, `bad-disk` | 8602 to 8605, 8607, 8608 | Passed | Passed |
| `hostile-peers` | 8701, 8702, 8703 | Passed | 8701 passed; the others were not run |
| `steady`, cut to 11 minutes, on 520,000 accounts with direct reads and a 16 MiB cache | 8609 | Passed: p99 7.15 s, none lost | Not run |
| `power-cuts`, as above, with direct reads and a 32 MiB cache, on 11 VMs | 53 | Not run | Passed. **126 power cuts**, of three machines at most at once. 192,278 transactions, none lost |

A little earlier, `crash-loop` with seed 18140 had **failed** on the shared VM at a load of 84 (13.3 s), and passed at 50 after a change to Ordo.

`bin/test` runs the short forms in `lab/scenarios/short/`, each of at most 10 processes.
