# Final in a second: the fast preset

**The problem.** Six of a user's seven seconds were the slot. Shortening the slot alone failed: with 500 ms a mixed network's p99 was 2.9 to 12 s, and with 250 ms it fell hundreds of blocks behind.
All figures here are for 600 keys in three regions, 80, 140 and 200 ms apart, at 500 transactions a second, unless said otherwise. [The results](../../../docs/results/fast.md) have the current ones.

## Were transactions lost?

In a collapsed network the history checker had called 1,440 accepted transactions lost. We collapsed one again at `82e20c19`: 250 ms slots, eight mixed processes on five cores, 1,500 a second for 30 s.
Five minutes later 34,316 of the 45,062 that had been accepted were not final, and the checker called some of them lost. None was.

- Both wallet nodes still counted every one in their next nonces.
- We restarted the same folders without the delays, and sent nothing again. All 34,316 were in finalized blocks 124 s later.

The checker calls a transaction lost once three blocks with room have passed it over, and blocks were nearly empty. By our reading of the code, T was 41 ms, so validators took themselves to be behind and wanted no transactions.
We left the check as it is: a network that does this should fail.

## Taking time out of the slot's arithmetic

T and a backup's window were a sixth of a slot, and some sixty waits were counted in slots.

| Option | Verdict |
|---|---|
| Floors in the code, such as T ≥ 500 ms | Changes what every existing genesis with short slots means |
| A setting for each wait | Sixty settings, most combinations unsafe |
| **Three timings in the genesis, and one unit, U = max(slot, 2T)** | Chosen. They are optional bytes at the end of `Params`, so an old genesis keeps its hash, and its U is its slot |

The program had the same fault. A roll call allowed for three blocks of lag, which a healthy fast chain always has, and a quote could double in two seconds.
We first meant it to read T from `System.Params`. But the metadata gives that item a fixed type, and libraries decode by it. So the genesis stores `System.Pace`, the blocks in one U.

Eras stay counts of blocks. The program could have tried older births, but a wallet that believes a payment has expired may sign another, and pay twice.

**What one missed constant costs.** Before the signing rules were in U, any lag of three slots made all 600 keys send a heartbeat in every slot, which kept finality late for good: 2 to 4 s from slot to finality, on nine Kestrels with seven cores.

## The length of a slot

The floor for a round is 200 ms, since each phase needs a vote from the farthest region. We traced a round on nine Kestrels with twelve busy cores. Medians, in ms:

| Wire | Finalizing | Saving the votes, twice | Signing and its log, twice | Gossip and checks, twice | Round |
|---|---|---|---|---|---|
| 200 | 11 | 22 | 26 | about 50 | 315 |

So with 250 ms slots every block waits for the last block's round. We had expected the shortest slot to win. On 18 Kestrels and 32 cores, three seeds each, run alternately (`fast/ramp.toml`):

| | 250 ms, no backups | 400 ms, a backup after 200 |
|---|---|---|
| p99 at 500 a second, s | 1.34, 0.89, 0.89 | **0.85, 0.84, 0.85** |
| Median from slot to finality, ms | 586, 452, 468 | 315, 327, 310 |
| Cores for a validator | 1.1 to 1.4 | 0.95 |
| Worst p99 of 5 s, while 30% hang and return | 1.53, 1.24, 1.37 | 1.36, 2.64, 1.09 |
| The same, in 10 s at 1,500 a second | 1.92, 1.41, 1.76 | 1.19, 1.64, 4.30 |

We chose 400 ms for the calm figure and the CPU. The last two rows do not favour it, and we did not find the cause of its two slow spells.

We then ran 400 against 500 ms on the mixed network. The medians were 0.65 and 0.70 s. The p99 was 1.10, 1.72 and 0.96 s against 1.00, 1.03 and 1.03.
So **500 ms was the steadier, and alone met 1.2 s on every seed,** though it cannot get under 1 s. The preset is still 400: windows of 22 s, so soon after a cold start, cannot settle this, and longer runs should.

Earlier mixed runs gave 2.1 to 2.9 s, with Ordo's one thread full. It wrote a mirror file for each of its keys at every vote, which it no longer does.

### Settled at 500 ms

We then ran `fast/mixed-rows.toml` at `9f8b993f` with both lengths in turn, on seeds 1 to 3. The widths differ too, so this does not part the two.

| p99, s | 400 ms, a backup after 200 | 500 ms, a backup after 300 |
|---|---|---|
| 500 a second | 1.15, 0.86, 0.86 | 0.96, 1.05, 0.95 |
| 1,500 a second | 2.94, 1.60, 1.51 | 1.33, 16.1, 1.26 |
| 30% hang, the worse of two | 1.77, 2.52, 2.42 | 1.02, 1.29, 1.22 |
| 30% crash, the worse of two | 2.10, 1.72, 1.86 | 1.13, 16.7, 1.04 |
| Blocks that lost | 20, 8, 29 | 1, 3, 2 |
| An Ordo's cores at 500 a second | 0.90, 0.89, 0.85 | 0.74, 0.87, 0.74 |

400 is 0.1 s quicker when calm, and worse in all else but the one run with 500 that stalled. So the preset has 500. [The results](../../../docs/results/fast.md#what-went-wrong) say what we know of that stall, and of four violations in the third run with 400.
We kept only each run's figures, and so could trace neither. That was a mistake.

[Late rivals](late-rivals.md) and [the backlog](backlog-on-short-slots.md) have entries of their own.

### Then 400 ms, with no backup

Once [authors could step aside](../finality/words.md), a backup inside the slot was seldom needed. A model of 600 nodes favoured 300 ms: a p99 of 0.94 s, against 1.21 for 500.
We ran `till.toml`, cut to 110 s, once for each length, at `fef5f946` on a quiet machine of 32 cores. The load was 2,000 a second.

| Slot; backup; most in a block | Median; p99, s | Voting, median | p99 while 30% crash and return | Blocks that lost |
|---|---|---|---|---|
| 300 ms; none; 2,000 | 0.95; 1.44 | 0.49 | 1.73 | 11 |
| **400 ms; none; 2,600** | **0.73; 1.01** | 0.30 | **1.15** | 0 |
| 500 ms; 300 ms; 4,000 | 0.81; 1.14 | 0.32 | 2.46 | 3 |

The model was wrong for these nodes. A round takes over 300 ms, so with slots that short each block waits for the last one's round. A shorter slot needs a quicker round first.
All three runs then went on to 4,000 a second, which that day's Ordo could not carry. They were stopped 8 s later with a backlog, and the checker reported 471 to 779 violations. We take those for payments that were still waiting, but did not keep the records.

The preset has 2,400 in a block. With room for twice the load, sizes on 600 validators had swung between 99 and 4,000: a full block cost Ordo two slots, and the next was full again.
The price is that a burst of 8,000 a second queues.

The shorter slot showed one fault. A deaf node of a pair waited T/4 for its peers before each request to its partner, and 16 of 36 slots were lost. It now stops waiting once its peers have failed it (G5).

### Kestrel alone at 5,000 a second

| Tried | Result |
|---|---|
| Nine nodes on 14 cores, from 500 to 5,000 at 20 s | A backlog that grew by 3,500 a second |
| Nine on 16 cores, in steps up to 40 s, with that mended, fewer messages, less inlining, and threads for four cores | No wait over 1.1 s |
| Eighteen on 32 cores, in steps up to 33 s | A p99 of 7.9 s at best. With 400 ms all three runs had waits of over 25 s |

We had expected the second to predict the third, at 20 cores. The nodes took 26.

Not tried: saving each vote only once. By our count the saved rounds write 1.1 MB a second, and a third would do, but they take only 7 ms a second.

## Split prevotes

With short slots a block often arrives while members prevote, so that some name it and some its parent. With all members up, the remaining votes settle that.
With 180 down, any count from 221 to 400 for the block is neither a quorum nor opposed by over f, and the round waited 4T, or 2 s. We found this by reading, and have not measured the fix alone.

| Option | Verdict |
|---|---|
| Count members that are not heard as opposing | They are still heard in the second that matters, and in a stall all are |
| Precommit any ghost above F at once | Loses the newest block in calm rounds, for want of a few milliseconds |
| **Precommit one slot after waking, while finality advances** | Chosen. With 6 s slots it never applies, so no old chain changes |

## Two changes that were not measured alone

- **Shedding starved short slots.** A loaded node paused its transactions for up to 2.5 s, and stocked two blocks. With short slots it now pauses for a third of a slot at most, and stocks U of blocks and one more.
- **An author waits for a late parent,** for up to half a slot. In a starved run at 250 ms many heights had two or three blocks, of which the later always lose.

## The simulator

Its fast runs have negative numbers, so that every earlier run is as it was. Its bounds were in slots, and we first read them all as U. Seven of 300 runs then broke "liars delay finality by at most 2 slots".
Liars can make a round wait 4T, which is already 2U. We raised the bound to 12T, which was wrong, since a limit is not to be raised because it failed. It is 2U again.
Those runs had 250 ms slots. With 400 ms it is still missed: in 1 of 1,498 runs, and in 4 of 150 that have only liars.

At 250 ms two more promises broke, once each in 1,500 runs, and neither is mended. Twins whose clocks were 600 ms apart both signed a pass in a stall. And finality took 12.5 s to return after wrong clocks, where 11 are allowed.

Pairs miss their bounds on time: the signer's alarm waits 7T, which is 3.5U, and one client's bug costs more slots than is allowed. `--pairs` plays the fast preset only with `--preset fast`.

Later, with 500 ms, liars broke their bound in 1 of 150 such runs. We traced four of the older failures. In two a traitor's rival blocks split a round, and the next split too or waited 2T. In one a new set's first round took 4T. In the fourth a new member started silent, and passed twice.
[The twins' hole](../../bugs/fixed/hidden-answer.md) is mended.

One of the pairs' misses was a real fault. The second node drafted only after T, which is a whole slot here, so a drafter that hung was never replaced, and a set of one made no more blocks. It now drafts after a third of a slot (G6).

## The history checker

Short slots record twenty times as many votes. In a profile, signatures were half of the model's time, and decoding all votes anew for each check was a third of the rest.
Signatures are now verified ahead on other threads, which nobody waits for, and the votes are gathered once. We have not timed it against the old one on idle cores.
