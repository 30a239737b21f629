# Past results

Runs that later ones have replaced in `docs/results/`.

# The simulator

## With claims

These are small samples, at `6efdd217`. All that follows them is older than claims.

| Seed | Options | Runs | Violations |
|---|---|---|---|
| 4302 | | 6,000 | None |
| 4303 | `--only failovers,traitors,partition,crash-of-many,wrong-clocks` | 400 | None |
| 4301 | `--pairs` | 2,500 | Run 915: the check's fault. Run 1505: at a launch, a single node sealed a slot that its twin, a pair, had wished for. [Open](../decisions/signing/claims-in-pairs.md#what-is-left) |

## Since the fixes of 6 January 2027

These are small samples. The round below is older than those fixes.

| Commit | Seed | Runs | Violations |
|---|---|---|---|
| `e5f7a0cb` | 160412 | 1,500 | None |
| `e5f7a0cb` | 160411, with `--pairs` | 700 | Run 557: [`held-wish-passes-partner`](../bugs/fixed/held-wish-passes-partner.md). Mended |
| `82aa150d`, after that mend | 160421, with `--pairs` | 500 | None |

## The latest round

**It was not clean, so the goal of 100,000 clean runs in a row is missed.** Each piece is `bin/lab sim --seed S --runs 5000`, from a frozen build, on one busy machine of 32 cores.
The engine was being changed meanwhile, so each piece took the newest commit. Pieces with fewer runs were stopped, and their counts are of the runs that had ended.

| Commit | Seeds | Runs | Violations, as seed/run |
|---|---|---|---|
| `af0c0bb0` | 20001 | 5,000 | 20001/4875: twins both signed, since a heartbeat hid theirs. Mended |
| `c0c8b863` | 20002 | 5,000 | None |
| `e230fffb` | 30001 | 5,000 | 30001/1557 and 2046: a halt, from a new limit on rival blocks. 30001/1533: a lag of three slots, under the same limit. Mended. 30001/2558: the check's fault |
| `72b6c5f0` | 30002 | 1,693 | 30002/317: the same halt |
| `cfa8d4d1` | 40001, 40002 | 5,380 | Five halts, before that mend had been taken in. We only checked that they pass with it |
| `292d4268` | 41001, 41002 | 10,000 | 41002/2350: a lag of three slots, since strangers soaked up a candidate's challenges. Mended |
| `37508f72` | 42001, 42002 | 4,714 | None |
| `5e603f76` | 42003 to 42006 | 20,000 | 42003/3753: finality took 10.7 slots to return after wrong clocks. [Open](known-faults.md#signing-and-clocks) |
| `ed617347` | 42007 to 42009 | 15,000 | 42007/1567: a node caught up too slowly after a long partition. Mended |
| `54e66b36` | 42010 | 5,000 | None |
| `a6f7237b` | 42011, 42012 | 10,000 | None |
| `ee2cfe67` | 42013 | 5,000 | None |
| `182e6ebf` | 42014 to 42016 | 13,026 | 42014/1457: a new set lost three slots just after a launch. [Open](known-faults.md#signing-and-clocks). 42015/1255: a halt, since a crowded tree never took a change block. Mended |
| `a6e2ebd3` | 42017, 42018 | 2,719 | None |
| **`f85763de`**, after the last mend | 43001 | 5,000 | None |

That is 112,532 runs, with 16 violations. None was conflicting finality, or two different signatures for one place. [The journal](../decisions/testing/liars-in-the-simulator.md) explains the mends.
Every round so far has found something new, so expect the next to.

At `f85763de` three mixtures also found nothing: 600 runs of `--only traitors,partition,lost-chains` (seed 43002), 100 of those with `elections` (43003), and 172 of `long-chains,partition,crash` (43004, stopped).

## Earlier rounds

Each round is `bin/lab sim --seed S --runs N` with all faults, on VMs of 8 cores, one seed to a VM. A run takes about 0.4 s of a core.
What a round found was mended before the next, unless the table says otherwise. [The journal](../decisions/testing/liars-in-the-simulator.md) explains each.

| Commit | Seeds | Runs | Violations |
|---|---|---|---|
| Before the mends | 2, 4 | 25,000 | 23, of which 2 were double seals by twins, and 13 were strangers that took all of a node's four places |
| `4127a914` | 7020, 7094 to 7102 | 66,400, cut short | 7: 5 lags of three slots, a stall, and a node that did not catch up |
| `e5abf1a1` | 8019, 8020, 8094 to 8102 | 100,300 | 5: 2 nodes that did not catch up, and 3 lags of three slots. One lag was the check's fault, and [one is still open](known-faults.md#attacks-by-peers-and-clients) |
| `b16db2d5` | 10018 to 10020, 10094 to 10102 | 100,800 | 3: a traitor that authored every block; a stall after a long partition; and one that was the check's fault |
| `475be683` | 11019, 11095, 11100, 11101 | 11,400, cut short | 2: another such stall, and one that was the check's fault |
| `a1fad065` | 12127 to 12136 | 99,997 | 2, both the simulator's own: see below |

No round saw conflicting finality, and none after the first saw a double signature that the spec forbids.

**The last of these was not clean as run.** In `--seed 12130 --replay 3873` the simulator cut a process's effects short and then let it live. In `--seed 12129 --replay 928` the check allowed no time for 38 change blocks, because traitors had sealed them.
Both pass now that the simulator is mended. The round was stopped with three long runs unfinished, and was not repeated.

The two stalls were runs of 700 slots with two traitors: `--seed 10098 --replay 919` and `--seed 11100 --replay 81`. They look like [the starving of lookups](../decisions/finality/reach.md) that was mended just afterwards,
and halfway through the first, each node had about 1,000 open. We did not prove that they are the same fault.

**Wrong clocks.** Before the mends, the bound of ten slots was missed in 1 of 8,000 runs of `--seed 515 --only wrong-clocks`, and in 1 of 4,000 of `--only wrong-clocks,traitors`.
After them, and before runs began with wrong clocks as often as they now do, it held in the same 8,000, in 14,000 of `wrong-clocks,traitors`, and in 3,000 of `drifting-clocks,traitors`.

# Simulated pairs

### The latest round

Each seed was a piece of 5,000 runs. After a failure the pieces under way were stopped, and only their finished runs are counted. No stretch between two failures reached 30,000.

| Commit | Seeds | Runs | Failed | Cause | Now |
|---|---|---|---|---|---|
| `f9d636e0` | 240001, 240002 | 4,371 | 240002: 455, 1178 | Finality halted, since honest nodes stayed on different chains. A new bound on an author's blocks (F10) was at fault | Mended |
| `e722a1a0` | 240003, 240004 | 10,000 | | | |
| `37508f72` | 240005, 240006 | 10,000 | | | |
| `4972b1c2` | 240007 to 240009 | 3,038 | 240007: 389 | A signer set a lost log's floors on one node's word, in the very step in which it let the other back in | Mended |
| `74bcab59` | 240010 to 240012 | 12,980 | 240011: 884 | A pair and its twin both signed, since [the pair's heartbeats hid the twin's](../decisions/signing/pairs-answer-every-wish.md#a-pair-hid-its-own-twin) | Mended |
| `18a102fc` | 240013, 240014 | 1,978 | | | |
| `bf8b39d2` | 240015, 240016 | 6,948 | 240015: 1119 | A late alarm, since an earlier cure for twins kept the only author waiting for a slot | That cure is withdrawn |
| | | | 240016: 2047 | The check held a node to a ban that it had not yet read | Mended in the check |
| `be713edd` | 240017 to 240022 | 19,013 | 240019: 1478 | A lost log was never trusted again, since its two nodes never sent Rejoined in the same round | Mended |
| `0d91eb81` | 240023 to 240026 | 11,500 | 240026: 1644 | A payment was late. False refusals halved the drafts, and later blocks stayed small | Mended |
| `b31626ec` | 240027 to 240030 | 17,965 | 240028: 1707 | A false alarm. A deaf node conceded its draft 25 ms after the Progress that ended it | **Open** |

One more run, of seed 240029, had not ended after four minutes, when we stopped. It was serving requests, and is probably run 4751, which has strangers for 700 slots.

Planted bugs show that the newest checks can fail: with `SEED=24`, `pair-ban-not-inherited`, `pair-untrusted-signs` and `pair-unsaved-floor` were each caught within 50 runs.

### The round before

At `f0c65df6`, 17 of 72,000 runs failed. A mend changes how the dice fall, so a run that passes afterwards shows little.

| Runs | Broke | Seed, run | Cause, [now mended](../decisions/signing/pairs-answer-every-wish.md#a-pair-with-nothing-to-sign) |
|---|---|---|---|
| 5 | Only what is disputed is barred | 11050, 515 | A restarted node took the answer to an old trial for its own |
| 8 | Payments go on, when a client hangs (7) or is slow (1) | 11455, 823 | A pair that was out of the set had no wishes, and noticed the hang only once it was seated |
| 2 | Only a late node is absent | 11450, 208 | A deaf node in such a pair fell 17 blocks behind, and the wire's time counted against it as it caught up |
| 1 | Finality resumes | 11550, 715 | One direction of a signer's connection was dead, and nobody closed it |
| 1 | No busy loop | 11251, 765 | The simulator's strangers echoed each request 150 times |

We read one run of each kind, and drew more of the second from seed 24002. Before the mend, 4 of about 2,900 runs with a client that hangs, crashes, is slow or is deaf failed. After it, none did of about 4,200 with the three that do not crash.

Seed 70009 had a run that seemed never to end, at `cc4b73be`. Its run 363 has strangers for 700 slots. With the strangers mended, all 1,000 runs end, in 18 minutes on two threads. One of them, which has a pair's twin, seals a slot twice, as that commit allowed.

Just before, 17,000 runs at `3c2f4040` had two more kinds. In six, a flood of stale drafts raised the alarm, which is mended.
In nine, a pair and a single node that had the same key both sealed a slot. [That has since been mended](../decisions/signing/pairs-answer-every-wish.md#twins-floods-and-late-alarms).

The three runs that the first design left open are [explained and mended](../decisions/signing/pairs-answer-every-wish.md#three-simulated-runs-that-had-been-left-open).

# Generated bugs in pairs

### What was found on the way

| Batch | Changed behaviour | Broke the promise |
|---|---|---|
| About 300, while the command was being built | | [Four kinds of fault](../decisions/signing/pairs-mutants.md#what-it-found): stalls outside the last row, and late alarms |
| 276 of Kestrel and 320 of Ordo, at `7992527c` | 116 and 130 | One silent stall: a Kestrel that preferred another block to every draft |
| Bugs written by hand, against the signer's rules | | [Nine](../decisions/signing/pairs-mutants.md#a-hostile-reader), three of which got something signed that the partner had not accepted |

So generated bugs do not replace a reader: none of some 1,450 found what that one did.

# Attacks

## The first version, 96f1a63

Every attack got through. The runs used `--programs`.

| Attack | What was seen | Lag | Votes | p99 |
|---|---|---|---|---|
| `junk-headers` | 1,271 of 2,141 payments were never finalized | 10 | 39 of 96 | infinite |
| `decode-bomb` | Kestrel ran out of heap | 6 | 3 of 12 | infinite |
| `request-flood` | Kestrel served one address 158 MB a second; Ordo 36 | 1 | 84 of 84 | 8.3 s |
| `take-places` | One address held 24 of Ordo's places and 12 of Kestrel's, and neither admitted any newcomer | 1 | 72 of 72 | 7.7 s |
| `private-addresses` | Both dialled the private and the loopback address | 1 | 84 of 84 | 7.8 s |
| `block-bomb` | Both Kestrel nodes ran out of heap, the one not attacked too | 4 | 36 of 48 | infinite |
| `oversized-body` | Both relayed the block, and Ordo went on serving its body | 1 | 84 of 84 | 8.5 s |
| `rival-blocks` | Ordo relayed 168 of 200; Kestrel 3 | not judged | | |
| `pool-squat` | 484 of 722 payments were refused or dropped | 1 | 84 of 84 | infinite |
| `empty-blocks` | Every payment was finalized, but late | 1 | 96 of 96 | 41.8 s |
| `small-spam` | The two exchanges had 3 and 5 of their 2,000 withdrawals finalized | 1 | 144 of 144 | 7.8 s |
| `false-invalid` | Both said "invalid" with no rival finalized | not judged | | |
| `twin-key` | Ordo sealed two blocks for a slot. Kestrel's twins both voted in two of three runs, one of them short | 1 | 108 of 108 | 6.0 s |
| `rpc-from-a-web-page` | Both served every page, and gave the signing history | 1 | 84 of 84 | 8.1 s |
| `idle-sockets` | Both turned away every new client | 1 | 84 of 84 | 7.7 s |
| `open-seed-file` | Both started | 1 | 72 of 72 | 7.7 s |

# Overload

### Earlier and other runs

| Commit | Network and load | Result |
|---|---|---|
| `ab84397`: wants, no throttle | 300 tx/s, 1% offline | p99 7.82 s, 143 kB/s, 332 packets, 0.16 cores. Better than the later commit, on other VMs |
| The same | One core, 470 tx/s | Lag 5; 44 finalized a second; 170 kB/s |
| The same | Bots | The payments' p99 was 16.6 s; 295 kB/s and 0.38 cores |
| The same | Bots, with 1% loss and 80 Mbit/s a VM | 15.3 s; lag 1; full blocks |
| `37f95dc`: the throttle | One core, 470 tx/s | 34 a second in the peak, and 74 afterwards |
| The same | The same, all Kestrel | Lag 4; 34 and then 90 a second; 36 blocks orphaned |

The records of the two runs at 300 tx/s with 96f1a63 and `ab84397` lack one VM each, so their histories were not checked. The judge calls the run at `c843c0c`
void, because the offline validators were due back just as the load ended, and some hosts did not record that. It broke no promise.

**Not measured:** 600 separate processes; a slow disk; a cap on each node's own link; a shortage for one client alone; and Ordo's later rule of taking only what outbids its stock.

# The simulator at `25098b52`

Seeds 30001 to 30011, of 1,000 runs each and two of them with pairs, had four violations. Three were of time: 30001/-181, 30004/201 and 30004/903.
Run 30008/552 read as "what a node refuses is not signed". Its trace shows that the two blocks were built before the bug struck, and only finalized late, so the check names the wrong promise.

## Pairs, before and after

An earlier batch, and then a reader who chose bugs with the rules in hand, did break it. [Those faults](past-results.md#what-was-found-on-the-way) are mended.
**We miss the goal of 100,000 clean simulated runs:** [9 of the latest 97,793 failed](../../docs/results/pairs.md#simulated), over ten commits. One, a false alarm, is open. None was conflicting finality.

| Fault | Scenario, and slots of load | At `c016f4d` | Must | Aim | Now |
|---|---|---|---|---|---|
| Every Ordo exits | `pairs-crash`, 84 | 6.6 | 9 | 7.5 | 6.5, 6.5, 6.5 |
| Every Ordo crashes at each restart | | 6.6 | 9 | 7.5 | 6.6, 6.6, 6.6 |
| Every Ordo hangs | | 24 | 20 | 13 | 8.0, 6.4, 6.4 |
| Every Kestrel exits | | 7.7 | 9 | 7.5 | 7.2, **8.3**, 7.2 |
| Every Kestrel crashes at each restart | | 7.5 | 9 | 7.5 | 7.5, 7.5, **8.2** |
| Every Kestrel hangs | | 20 | 20 | 13 | 7.2, 7.1, 8.1 |
| Two disputed transactions a slot, Ordo wrong | `pairs-disagree`, 72 | 12 | 15 | 9.5 | 9.1, 9.2, 8.9 |
| The same, Kestrel wrong | | 22 | 15 | 9.5 | **10.7**, 8.8, 8.4 |
| Twenty a slot from changing senders, Ordo wrong | `pairs-disagree-many`, 72 | nothing paid | 20 | 10 | 9.1, 9.8, **11.0** |
| The same, Kestrel wrong | | | 20 | 10 | 9.4, 8.7, 9.6 |
| One node of each failover pair falls silent | `pairs-failover`, 27 | | one duty missed | | 6.4, 6.5, 6.4, with no block missed and every vote on time |
| None | `pairs-network`, 24 | | | | 6.89, 6.91, 6.97 |
| None, and no pairs, on the same VMs | `without-pairs-network`, 24 | | | | 6.77, 6.82, 6.83 |
| So pairs add | | 0.4 to 0.6 | 0.5 | 0.1 | **0.12**, 0.09, **0.14** |

The first five rows have two pairs that are both needed for a quorum, and give the p99 of 12 payments a second. Before is `eb5758e0`, and after is `c5e0652c`, or for the refusals a commit just before it.

| Bug | Before | After |
|---|---|---|
| None | 2.09 s | |
| It asks for 20,000 signatures in each sixth of a slot | 5.57 s, and 2 slots lost | 2.09 s, and none |
| It asks for 1,400, which is within its share | | 2.11 s |
| It refuses one in eight of the wishes that it should consent to | 2.15 s, and no slot lost | |
| It refuses one wish in eight, and bans the block (46 slots) | | 2.16 s, and no slot lost |
| It finds every draft early, while single nodes keep finality going | No alarm in 21 slots | An alarm 0.4 s into the first slot that it cost |

An earlier bug that refused one wish in eight cost 2 slots of 15. We could not reproduce that, and did not try the same bug in Ordo.
