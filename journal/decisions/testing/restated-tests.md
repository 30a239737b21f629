# A second reading of the restated tests

**Problem.** One record for each nonce, keepers, claims and the new test runner each replaced or restated tests. A test that its own author restates can get weaker unnoticed. So a reader who wrote none of them compared them with 25bae47e, on Kestrel's side.

**Result.** No scenario file of 25bae47e changed, and no limit, load or seed was found to have been changed to make a fault test pass. The signing tests had become weaker, and are mended. No fault of the product showed.

## The signing tests

Reading the diff was the wrong guide: each retimed test looked as strict as before. So 41 conditions of S4 to S8 were taken out one at a time, in both commits, and the tests of `engine/consensus` were run on each.

**Eleven faults that the old tests caught were caught no more,** mostly by tests that nobody had touched. Claims now stop a single node's key first, so "it seals nothing" held without the rule. But those rules alone stop a key whose signer offers no claims (S18), as in a rolling upgrade.

| Taken out | Tests that failed, then | After claims | Now caught by |
|---|---|---|---|
| The lease of 16 slots | 7 | 0 | `WithoutClaimsTest` |
| Members in a later round | 3 | 0 | The same |
| An untrusted log | 2 | 0 | The same |
| Members in a later set; a led key; F at genesis; a silent key's quorum; a quorum beside a change block; being past the anchor | 1 each | 0 | The same |
| A slot that had begun at the start | 1 | 0 | `ComingBackTest` |
| `RESTORED` | 1 | 0 | None. It is not for pairs, and a single key's wait after admission covers it |

Of eleven conditions of the new rules, four had no test there: `barred_to`, a fenced ghost, and the quorum that a led or a silent key needs. Each now has one, which was seen to fail without it. Resuming on a fenced estimate makes the tests hang.

Five faults were caught in neither commit by that package, and were left: a foreign seal that contests, S4's two lines with `STALL`, and two conditions of a heartbeat that vouches (S8).

## The other verdicts

| What | Verdict |
|---|---|
| The simulator's excuse for twins | Stricter: one round or slot, where it was the key's whole run. The new fault `failovers` also excuses a pass beside a standby's vote, as S4.1 does. `SimulatorTest` did not demand that a failover ever happened, and now does |
| Its alarm within two slots | Was looser than S14 demands: any slot with no wish put the count off. Now only one within six slots of an admission does |
| `bugs#failover` | The guess was right: with the first staging, Kestrel's woken process ends as `contested`, as S6.3 says, where the case demanded `taken_over`. But that staging was then tested no more, and is back as a second case. A standby that never voted only skipped the case, and now fails it |
| History check 21 | Stricter. `usurped` keeps the old rule for rivals, so counting it as evidence is fair, and `invalid` has two more ways to be false |
| Checks 22, 23 and 31; P33, P37, P38 and P59 | Stricter, but for the end of a watch, which waits for its rivals as R2.1 says |
| Check 27; P39 | Looser by 4005 in a recall (R5.5). Check 27 allows that after any power cut while some node is out of reach, and allows any 1013. The promises' checker allows neither |
| The attacks' short forms | The same attacks and assertions. The other keys follow from splitting the list, and the seed is the same |
| The pool's and the journal's tests | As R5 demands. `noFlippedBitBringsBackWhatWasReplaced` now has a sound copy beside the damaged file; with none, a replaced payment may rightly run |
| The store's lost writes, the operator's listener, the probes, the upgrade tests, the council's story, the recorder | As strict or stricter. The refusal of a page is now tested on real sockets only by `rpc-from-a-web-page` |
| The stack depths | The same step from the last that fits to the first that does not, for a program that has changed |
| Not listed by their authors | The scripts' generator, `RocksDatabaseTest`, `NetworkedNodesTest`, `StakingTest`, `TroubleTest` and `surrounded`: each adds cases, or follows a new message |

The four plants that were cut anew still apply, but were not run against the simulator.

## One run that fails

Of 294 calm runs in which one client misjudges everything, one misses the alarm, by the old count and the new: `bin/lab sim --pairs --seed 1 --replay 2088`.
Just after admissions, a backup sealed 2 s into a slot of 6 s, and the two nodes first disagreed on the precommit, 4.8 s into it. The alarm came 1.3 slots later, as G11 says, but 0.6 s after two slots from the bug's strike.
The check was left as it is. It should count from the first disagreement.

## After the old waits were deleted

A reader who wrote none of them compared the restated tests with 82e20c19. This time it was by reading alone, which missed much before: no condition was taken out to see a test fail. The plants, `PairSignerTest`, `EarlySplitTest`, the checker's constants and `Punctuality` were judged only from their authors' notes.

| Tests | Verdict |
|---|---|
| `GivingWayTest`, `PartnerTest`, `ComingBackTest`, `ClockPromises`, the `failover` case | As strict under the new rules, or stricter. A real standby takes the place of a count of slots |
| `TwinsTest` | As strict on who signs. Several no longer pin the millisecond at which listening ends, and four cases have no successor |
| `FailoverTest` | Two cases had been dropped that still hold: a seal that the log lacks, and a key's own old heartbeat. Both are back, the first with the lease of 6 slots |
| Keepers and copies | As strict, where N15.2 has not changed the answer |
| The simulator's `TwinPromises` | Weaker: it excuses an admitted twin, and counts only the last listening. `TermPromises` has to cover the first |
| `swap`, in `rolling-upgrade.toml` | **Weaker.** A pair's three processes went over in any order, and each node had to vote after its swap. Now only the guide's order is tried, and the first node need not vote until the signer has gone over |
| `Punctuality` | Equal on the full preset. On the fast one its bound is 2U. For five minutes it was the looser 12T, chosen after 7 runs of 300 broke 2U, and that was taken back |
| `CatchingUpTest` | Weaker, on purpose: under 16 requests for 32 bodies, where it was 2. It is no fault test |

No test now has a signer in fail-over mode beside a standby.

## The last restatements

Another reader, who wrote none of them, compared these with 82e20c19. This too was by reading alone.

| Tests | Verdict |
|---|---|
| `LoadTest`, three tests | As strict under the new rule, by which one late slot shrinks nothing. Each stalls one slot more before the same assertions, and a new assertion pins that first slot |
| `bodiesAreAskedForNoFurtherThanEightyBlocksAheadOfExecution` | As strict on the bound: of 100 blocks, 80 are stored and none is above the 80th. It now counts what is stored and not what is asked for, and no longer demands five requests of 16 at once |
| `libraries.test.ts` | The same wait by default, and stricter by an ECDSA sender with an exact fee. On the fast preset, which is new, it waits 8 paces for the old fees to end. That was changed after 8 blocks had failed there |
| `Punctuality` | Equal on the full preset, where U is a slot. Both bounds, on finality's lag and on the blocks that a transaction misses, are the slots in 2U |
| `TwoCopiesTest` | As strict. The assertions are the same, and the refusal is now of a ninth name, since N15.2 keeps an equal rival |
| `KeepersTest` | Stricter. The node itself no longer answers for a keeper that was once reached, nor a repeated page for another name, and each has a test |
| `KeptTest` | As strict under N15.2, which reverses one answer: another node's name is now taken. A copy with no name is still refused, and only the replacement is offered. This case no longer has both payments under one name |
