# Deleting the waits

## The problem

[Claims](terms.md) were first built beside the older rules, in which a process guessed from silences whether it had been replaced. `signing.md` had 10,041 words, and 57 networks of real processes showed what the older rules still cost:

- A standby on an empty machine voted after 5.7 to 8 slots, and sealed after 38 to 47. The aims were 5 and 21.
- A machine that came back beside its standby became *contested*, and needed a restart.
- A standby that was started in a stall could cost the old machine its trust, in two ways, and finality then waited for an operator.
- At a launch, a single node and a pair could both seal slot 1.

## What went

| Mechanism | What does its work now |
|---|---|
| Being passed over, standing aside and yielding for 20 slots | The key reads the standby's claim. If there is none, it goes on at once |
| Listening again after five kinds of absence | The same |
| Rejoining by a fresh block, with its wait of four slots | Admission |
| Contested keys, with five signs | A key that is not admitted waits while it hears a twin |
| Calls, with three timers | An incoming key beats by the members' table |
| A second lease of 16 slots, and a table of 24 lines for a seal | One lease, and 13 lines |
| Steady, and the signer's guess at keys that were left behind | Each node's own claim, and `covered` |

`signing.md` now has under 3,500 words. Another 1,600, on the saved rounds, the mirror and the operator's commands, moved unchanged to `logs.md`.

## Decisions

**Two trusted copies in a stall.** Both hear a twin.

| Option | Result |
|---|---|
| Both give the key up, as before | The stall needs `history trust` |
| Both wait while they hear each other, as first designed | The stall lasts until an operator stops one |
| The greater simply goes on | Unsafe if only the greater hears the other |
| **The lesser says `untrusted` in its heartbeats, and the greater waits for that** | Chosen. Nobody signs until the other has stopped vouching for itself, and one that has stepped back must listen anew |

The middle two were weighed on paper only. An `untrusted` heartbeat never holds a key back, which closes the first stall.

**The withdrawal that came too late.** The old machine could finalize a claim just before it heard that the claim was withdrawn. Taking claims back sooner only narrows that race, so a withdrawal now gives back the trust that its claim alone took.
The reason for the loss is kept in memory. Keeping it in the log would also cover a restart between the two, which are about a slot apart, but needs a new stored format.

**Pairs of mixed versions.** A new node behind an old signer would have no protection, and an old node behind a new signer would have lost the signer's. Serving old nodes, so that the signer could go first, meant keeping Steady and 244 lines in the signer.
So each refuses the other, and says which to upgrade. In the order node, signer, node, one node always has the signer.

**A restarted key's time to seal** stays six slots after its admission. Its log may be a copy, and the original may be cut off with a whole lease left. A shorter lease would shorten the wait, but members would then have to beat from a lag that a slow round reaches.
Its time to vote fell, since a new claim is now sent at once, and an admitted key does not listen.

**The stall that takes f liars** is closed by the withdrawal while the standby runs. If the standby is lost too, the old machine cannot tell that from a standby that was admitted and voted, with the proof held by a liar. That is [the second case that no design can close](../../../docs/limits.md#signing).

## What went wrong

- A candidate that was launched late was admitted while silent, waited out a lease that nobody could have, and was then its set's only member. Finality lagged three slots, in 1 of 1,500 simulated runs. A launched key that has never been overtaken now has no such wait.
- The first story of a backup in a stall failed in 140 of 300 tellings. The story was wrong: the backup's only boot nodes were the members that it had stopped.

## What it costs

- A lost log bars 16 slots, not 32. So the chain's time may go back by 10 slots, not 12, before such a key could seal a slot again.
- A restored machine no longer waits 20 slots on seeing a seal that its log lacks. It waits until six slots past the head.
- A standby of `25bae47e` makes no claim, so a newer machine notices it only by its votes. Fail over only between machines that both make claims.

## What was seen

| Tried | Result |
|---|---|
| Failover to an empty machine, on real processes with slots of 1 s: Ordo to Kestrel, and back | From catching up, each standby voted after 2.9 slots. Their first seals came after 19.8 and 21.8, which includes waiting for a turn |
| The same to a pair, simulated 40 times | From its start it voted after 4 or 5 slots, and once after 6 |
| A backup in a stall that needs its key, simulated 400 times | Finality returned within 4 slots of the old machine |
| The first stall, on real processes, 3 times | Finality returned each time |
| 3,000 generated scripts on both clients | No difference |

The second stall's recipe, on two real Ordos, no longer stalled while both ran. But the copy had caught up by two old rounds, took that for quiet, and won three of seven keys. Finality then stopped when the copy did.
So no round counts towards a key's quiet until its node is caught up. With that the recipe passed, in one run. `rolling-upgrade` passed too, with a longest pause of 1.2 slots.

The simulator found no second signature in its fresh runs, which are still far fewer than 20,000. Four failed on progress:

- Seed 7101, run 2566: in a stall of hundreds of change blocks, beside a traitor, one node stopped importing. We suspect the limits on a crowded tree (F10).
- Seed 7202 with pairs, run 279: a pair that had just been admitted became its set's only member, and waited out its six slots. A pair's node is not told of a launch, so the mend for launched keys does not reach it.
- Runs 405 and 1119 of that seed: a pair's alarm took over two slots. These are not traced.
