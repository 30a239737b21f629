# Testing `4ade88f4`, and the first mends after it

Testers who wrote none of the code ran both clients as separate processes, on three to five shared cores each. Their scripts are not in this repository. Each find has a page in [`bugs/`](../bugs/).

## Seven records, at `4ade88f4`

Seeds 101 to 107 had 349,000 transactions, with all three schemes, slow links, pruning, and twice 600 keys. Their checker found no loss, fork or second signature. They had no upgrades, power cuts or wrong clocks, and judged only some of the promises from P500 on.

The cores were saturated, and no run was repeated. Only the first two have been traced:

| What | Lead |
|---|---|
| An emptied Kestrel had 62 of 8,486 blocks after 80 s, with slots of 80 ms | [`catching-up-walks-every-header`](../bugs/fixed/catching-up-walks-every-header.md) |
| Two Kestrels missed the deadline to catch up, over links of 250 to 1,100 ms. In a directed run with a round trip of 1.4 s, Kestrel took 17 s and Ordo 4 | [`far-peers-close-the-window`](../bugs/fixed/far-peers-close-the-window.md) |
| Ordo missed P158 82 times, by a second or two where printed, and P537 once | None |
| Nonces took up to 11 s while a peer ran `kestrel join` | That command greets with features that it may not serve |
| A payment behind a gap was not listed, once, just after a split | None |

## Simulating the signer's proof

`bin/lab sim --pairs --seed 8103` played 4,749 runs of a draft of [the proof](../decisions/signing/proved-admission.md), with no second signature. These failed:

| Promise | Runs | Trace |
|---|---|---|
| The alarm within two slots, and the other client's pace | 29, all below zero | Not replayed one by one. [`pair-misses`](../bugs/open/pair-misses.md) has such misses |
| Finality resumes | 730 | [`untrusted-pair-stalls`](../bugs/open/untrusted-pair-stalls.md) |
| A refused block gets no vote | -57 | The checker's mistake, which is mended: it counted a refusal that came just before the operator's choice |
| Durable before sent | 305, 1138, 3074 | The checker's mistake, which is mended: it asked for the headers of a fork that the disk had let go. With that one line changed, all three pass |

Seed 8105 played 6,133 runs of the merged proof, at `7e1f46edc`, with no second signature. It stopped for lack of time, short of the 20,000 that a rule of signing should have. None of its 49 failures was traced:

| Promise | Runs |
|---|---|
| The alarm within two slots | -3, and every 51st below it |
| The other client's pace | 2100, and 19 below zero, of which the first is -27 |
| Payments go on despite one client's bug | 795, 2706, -639 |
| No false alarm | 3750 |

## The rule of being heard

The changes from `48a926925` to `4b77952c1` are a cure of five open bugs, in the spec and both clients. They are in history, and not in the product. Their own journal page is `decisions/signing/being-heard.md` at that commit.
A key would resume only once a value of its own heartbeat had come back, and would wait a lease and 2 s from each start before it sealed.

| Trial | Result |
|---|---|
| 9,500 simulated runs, before its last change | No second signature but those of open bugs |
| Of those, 8,000 of seed 771001 | Two halts, of which one was traced to [`slow-members-wait-for-a-dead-one`](../bugs/fixed/slow-members-wait-for-a-dead-one.md). Seven lags behind liars, not traced. Eight of "durable before sent", which are the checker's mistake above: all pass with that line |
| Two testers, with up to 600 keys, sentries of 0.3.0 and signers | No key signed twice |
| Not traced, on crowded cores | One restart of 600 keys had no finality for 90 s, and passed twice afterwards. One launch on the fast preset stalled at block 7. Twins behind signers, whose keys a quorum needed, fenced each other for good in 2 runs of 2, with no control |

It needs 20,000 runs, those traces, the scenarios with restarts, whose deadlines its wait may break, and a second reader of its restated tests. [A later page](signing-after-0.3.0.md) has some of those.

## Real processes, after the mends

| Run | Result |
|---|---|
| `rolling-upgrade.toml`, seed 7, from `4ade88f4` and from `7cca5b06` to `7e1f46edc` | Both passed, with longest pauses of 1.1 and 2.0 slots. One payment of the second took 92 s, which was not traced |
| `large-upgrade.toml` | Passed |

## Leads that no run followed

- `safeToStop` stayed true for about 5 s after two of four validators froze.
- A switch that carries an untrusted copy took the trust from a key that was at work at its destination, once.
- Just after a restart, with no flood, a Kestrel refused an era of four blocks as busy, once.
- A payment that no author takes may narrow every door for 64 blocks. And the door may let any number in behind a gap.
- Behind sentries of 0.3.0, Ordo twins had 20 of 180 keys voting, 20 s after finality returned.
- Adoption may copy payments beyond `rpc.keepers`. A backup from before the upgrade, restored under 0.3.0, may find no list of keepers.
- Kestrel's reserve of open files seems to ignore a large `max_peers`. The printed `submit` line does not quote paths, and `kestrel signer --version` prints nothing.
- `LateStoriesTest.aPairsAlarmIsOnTimeThoughTheBugStrikesWhileAKeyPasses` no longer shows its bug, though nothing mended that.

## Tests that changed, and their second readers

Each was judged by reading alone, by someone who had not written it.

| Test | Verdict |
|---|---|
| `quotes.test.ts` | **Not as strict.** Its phase with outbid wallets uses only the node that refuses nothing. It should run at the default node too, where each payment is refused at no cost, or ends as before |
| `WaitLimitTest`, `busy.test.ts`, and Ordo's test of its door | Looser where [the door's rule](../decisions/node/one-measure-at-the-door.md) is |
| The simulator's `Punctuality` | It failed in run -7 of seed 1, and counts that lag under [an open bug](../bugs/open/liar-goes-first-after-a-start.md). Two readers narrowed that to empty slots beside a traitor. It does not ask whose slots they were |
| The recorder's P11 | Stricter, but for the 500 ms after a restart |
| Ordo's tests of terms and of trees, `PairSignerTest`, the simulator's bans and saved headers | As strict. The test of trees failed once in the full run, perhaps because it forged a vote of an old round. That was not reproduced |

## A tester of the mends, beside the work on speed

It ran on three crowded cores, from `779628a2b` to `c20f5e9fe`, and found [`retried-run-passes-the-door`](../bugs/fixed/retried-run-passes-the-door.md), [`paced-client-crawls-for-minutes`](../bugs/fixed/paced-client-crawls-for-minutes.md) and [what remains of a skip's term](../bugs/open/skip-leaves-term-above-chain.md).

These held, in one run each: Ordo's export, killed at 67 points; exports from its folders of 0.2.0 and 0.3.0; the door with 600 keys, sentries, a signer and a stall, before its share by priority; the adoption of 12,000 payments; slowed members with forged signatures and kills; and a record of 24,439 payments under faults.
Of 119 earlier bugs' cases, 56 ran, and held.

| Not traced | |
|---|---|
| In that record a flooded Ordo validator answered 719 submissions after over 8 s, and 1,921 not at all | It was short of CPU. That looks like [`refusals-fill-ordo`](../bugs/open/refusals-fill-ordo.md) |
| The checker flagged seven busy refusals | The five that were read had short eras |
| Under the rule of being heard, twins behind sentries of 0.3.0 did not resume in five runs | There was no control |

No tester has tried the door's share by priority in an overload. A second reader judged the tests that changed, by reading:

| Test | Verdict |
|---|---|
| `WaitLimitTest` | As strict under the new rule, but that no case now shows that an aged backlog of under a sixteenth of a block is never long |
| P321 | Weaker than before, and it left out the refusals for a gap. It now has them |
| Ordo's tests of its door, `WordsTest`, `NearPeersTest`, and the simulator's forgetting of given-up blocks | As strict, or rightly replaced |
| The case `skip-leaves-term-above-chain` on real processes, which had given way to `SkipStoriesTest` | **Not as strict,** since the stories have no Ordo, and imitate the command. The case is back |

The first full CI with this work failed in three places: a planted bug's patch no longer applied, a static check, and a stand-in of Ordo's tests lacked a method. Each was mended.
