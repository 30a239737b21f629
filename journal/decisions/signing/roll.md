# The roll: resuming with no new block

## The problem

A restarted key resumes only on heartbeats that were signed after its process began (S8), and only a fresh *block* could show that. After a restart of all, every key is silent. So S4 let a silent key seal on the word of any t backers, whose heads it might not know.

Three second seals came through that line: [replaced machines that backed each other](../../bugs/fixed/replaced-machines-back-each-other.md), [an old quorum that had missed its end](../../bugs/fixed/old-quorum-backs-replaced-machine.md), and [backers that had finalized the claim](../../bugs/fixed/finalized-backers-name-nothing.md).
Each mend added an exception. The second added the bar, which brought [two](../../bugs/fixed/restored-next-set-never-lifts-bar.md) [halts](../../bugs/fixed/bar-holds-back-admission.md), and still left two ways to seal twice. Its simplest cures had been rejected only because keys needed that block.

## The options

| Option | Result |
|---|---|
| Keep the line, and name every precommit | Done first. It closes the third seal, and leaves the bar, its halts and its two gaps |
| Never seal past the lease | A restart of all halted in 10 of 10 tellings |
| Delete the line, with no roll | The same: 0 of 10 recovered |
| Only a quorum renews a lease | No blocks in a stall, which gives up the hybrid design. A stall of ten minutes would take 90 to drain, at 300 payments a second (modelled) |
| Take a recent slot as fresh | Safety would then rest on clocks. The plant `fresh-by-clock` is that |
| **A roll, and no seal by a silent key** | Chosen |

A prototype with an oracle for the roll, which had no delay, passed 900 random runs. In 500 of failovers and mass crashes, its p99 from healing to finality was 8.2 slots, against 16.0.

## The roll's shape

One member in each period lists the values of the silent keys. Heartbeats name that list by its hash (S7.3). These were weighed on paper.

| Question | Rejected | Why |
|---|---|---|
| Where a heartbeat names it | A new field, or a new signed message | Nodes of 0.2.0 would not relay it, nor its signers sign it |
| | The value | That carries the claim or the commitment, and 48 spare bits could be forged |
| | A second heartbeat in the period | A pair's two nodes would fill the three places that show a twin |
| | The whole of `head`, in every other period | Such a heartbeat backs nobody. With clocks a second apart, the members' even periods need never overlap |
| | *Chosen:* the last half of `head` | The first 16 bytes still find the block |
| Who makes it | Any key that needs one | 600 lists on every link, or a lottery that liars win |
| | Members in turn, by index | One operator's keys are often neighbours, and go down together |
| | *Chosen:* one member, drawn by the period's hash | With a third down, a period is missed one time in three |
| When | While the head is old | A faulty author could keep the head recent, and echo nobody |
| | *Chosen:* while the head lacks a silent member's value | Honest blocks end the rolls, which nodes of 0.2.0 need |

With no new message at all, every node would have to hash the same set of heartbeats. One faulty member could prevent that.

## What it gains

| | Before | With the roll |
|---|---|---|
| S4's words, and the cases of its rule | 758 and 16 | 476 and 13 |
| Kinds of backer | Abreast, informed, or either; in this set or the next; of a node that is left out or not | One |
| Lines of `SealRules.java` | 175 | 97 |
| `restored-next-set-never-lifts-bar`, tellings that recover | 4 of 10 | 10 of 10 |
| `bar-holds-back-admission` | 4 of 10 | 10 of 10 |
| A pair's check of a draft | Ignored commitments and the bar | The same rule as the drafter's |

The spec as a whole is about 120 words longer, since the roll takes a section.

## How it was checked

It was to be merged only if S4 got shorter, 20,000 fresh simulated runs and 100 real power cuts showed no second signature, and someone who wrote none of it had failed to get a key slashed. All figures are from a shared machine.

| `bin/lab sim --runs 500`, with the final rule | Runs | Second signatures or halts | Late |
|---|---|---|---|
| All faults, seeds from 651000 and 652000 | 7,500 | 0 | 6: liars delayed finality |
| Only failovers, mass crashes, partitions and twins, some with lost chains. Seeds from 653000, 655000, 656000 and 657000 | 11,500 | 0 | 0 |
| `--pairs`, seeds 654000 and 654001 | 1,000 | 0 | 5: four alarms, and one payment |

The late runs are of kinds that `7cca5b06` has too. We looked at three of the first six, and traced none to the end. In 600 runs of only liars on the fast preset (seeds 658000 and 658001), two were late, against three at `7cca5b06`.
On 1,000 runs with `--pairs --seed 644000`, just before the last change of rule, the p99 from healing to finality was 11.0 slots, against 14.5 at `7cca5b06`. The p50 was 2.0 in both, and each had five violations.

- `bin/promises power-cuts --seed 6404 --minutes 9` cut 167 processes of both clients and a signer, in 25 acts, and all held. So did seed 6402, before the last change of rule.
- Ordo's half was written from the text, and passed every vector at the first try. 1,500 generated scripts showed no mismatch.
- Three real members of four were killed for seven slots of 1.5 s, and restarted. The table has the slots from when all answered to a new finalized block, for each time that it was run.

| Members | Slots |
|---|---|
| All `7cca5b06` | 2.1, 1.8 |
| All new | 2.8, 3.1, 3.4, 2.4 |
| One of `7cca5b06` | 2.7, 4.5, 7.3, 1.5, 1.5, 2.5 |
| Two of `7cca5b06` | 6.1 |
| All new, after `history skip` | 3.2 |

A tester who wrote none of it got no key slashed, in 12 minutes on four busy cores, and called that thin evidence. They ran the known failover in four mixes of versions, 95 random faults with standbys and a pair, and four restarts of all. They did not try wrong clocks, faulty members, or staged changes of set.

## What it costs

- After a long outage of over a third of the keys, the first block needs a roll, two rounds of passes, and a new heartbeat. A short outage waits out the lease in either design (S5).
- A quorum that meets in a stall on rival heads, or at a change block, makes no block until its round has ended.
- **Nodes of 0.2.0 pass on no roll, and cannot find the head of a heartbeat that names one.** In a network of both versions, a restart of over a third ends by the old members' own seals, or by a roll among the new. It does not end while upgraded members are joined only through old nodes and no old member can author. Nor do old members resume while a faulty one keeps the rolls going. Upgrading those nodes ends either. A tester showed the first with ten validators behind one old sentry: no block for 60 s, and finality 8 s after the sentry was upgraded. No test in the repository stages it.
- A roll is at most 16 bytes for each silent key, on each link, once in a period. None is made while fewer than t members beat, so a healthy network has none.

## Wrong guesses

- We argued that a quorum can always end its round with no new block. One of the first 9,000 random runs halted for good (`bin/lab sim --seed 642002 --replay -125`, before the commit "Wake a round for a valid ghost too"). Clocks had been an hour ahead, so the ghost was early, and in no head. Nobody backed a seal, and with no candidate the round's timer never started. A valid ghost now wakes the round too (F9), and that run recovers in 4 slots. The count began again.
- We expected the last expected failure of the old quorum to pass. It did not, and [the test was wrong](../../bugs/fixed/old-quorum-backs-replaced-machine.md).
- Two expected failures, `lost-chain-signs-and-accepts` and `other-ways-to-sign-twice`, seemed mended at first. Their scripted members only named no roll. Once those vouched as honest members do, both failed again, and stay open.
- The roll does not cure `wrong-clock-sentry-drops-heartbeats`: `OutageStoriesTest.orBehind` still fails as expected.
