# Claims in Ordo, and their vectors

[Claims](../../../spec/custody/claims.md) (S13 to S18) and their form for pairs (G13) were written for Ordo from the text alone.
Kestrel passed the new script vectors at the first attempt, and the first 2,000 generated scripts had no mismatch.
Those scripts seldom got a claim echoed: they had 63 admissions of a silent key. A later run found one mismatch, on who backs a key
behind a waiting change of set. S16 had been amended since Ordo was written, and no vector covered that line. Comparing the two texts
showed that Ordo also lacked the new bound of 1,024 claims in a log. Both have vectors now.

## One set of rules for both ways of signing

A single node has the claim secret, and knows at once what a block counts. A pair's node must ask its signer, and F
does not wait for the answer. The first version read each key's chain directly, which served only the single node.

| Option | Why not, or why |
|---|---|
| A second set of rules for pairs | Scripts have no signer, so no vector would test it |
| F waits for the signer | Simplest, but a hung signer would stop finality for the node's clients for three slots |
| **One reader that may say "not yet", and a queue of F's moves** | Chosen. The single node is the case in which the queue empties at once |

A key's rules are one class. Six small methods need the secret or the log, and each way of signing supplies those.

## What reading the text found

- **A key could be admitted with no wait set, and then never seal.** S16 began the wait for a key that was *resumed*. Admission
  comes first in F9's rule 6, and a healthy chain has no t heartbeats. S16 now says *voting*.
- **Taking back one withdrawn claim can lift the fence,** so the order of two would have mattered. All are now logged in one step.
- `heard_at` had two readings: members heard at once, or ever. It is ever.

## The vectors

A launched key now beats in every slot until it is admitted, and every script with keys began with a launch.

| Option | Outcome |
|---|---|
| State every claim in every script | Not tried. The scripts on forks and finality would have been mostly heartbeats |
| Record heartbeats from Ordo | Not tried. The vectors would no longer check Ordo |
| **`admitted` in C5** | 83 of 426 scripts still changed |
| **And a greatest term in each log, unless a script is about claims** | 71 changed |

Those 71 were restated. Ordo's answers showed which had changed, and each new outcome was then worked out from the text.
Two of the restated ones, and two of the 74 new ones, first disagreed with Ordo. Each was a mistake in the script.

Many old scripts said that a key does *not* seal, and still passed, but only because S16's wait now came first. They were moved to
slots past that wait, or to a launch after slot 0, which has none, so that their own rule decides again.

Some rules of S4 can no longer decide anything, since S17 is stricter wherever they apply: the lease of 16 slots, `LED_ALONE`,
the line for genesis, and the two lines for members that are past the node. Their scripts now state S17's limits.
`lease_slot` still decides who is passed over, and its scripts look at that. One has no successor: "at a start the lease counts from F".

**Would they notice?** 291 generated bugs of one line were planted in the four files that hold the rules, and 34 passed every script.
Most were in what no script has: disks, the signer's late answers, and `history trust`. Three gaps were real. One script on
waiting anew had passed for another reason, no block counted a new claim beside an old one, and no fence had two claims.
Those have scripts now, and the order of saves and of reads has tests. Three rules still have none that tells them from their neighbours:
that admission ends `replaced`, that a new claim ends a withdrawal, and that a greater claim in F's chain bars admission, where the fence then silences the key anyway.

## What it costs

Four Ordos with slots of 500 ms, on three cores of a shared machine. Each figure is in slots, from when the node answers RPC.
The two versions ran alternately, three times each.

| Until | 25bae47e | With claims |
|---|---|---|
| A restarted key votes | 0.7, 1.0, 0.7 | 1.0, 0.9, 1.0 |
| A new block is final after a restart of all | 4.3, 3.8, 4.2 | 6.7, 6.4, 6.5 |
| A key on an empty machine votes | 6.7, 6.6, 7.1 | 6.7, 6.7, 6.9 |

The second row is S16's wait. The third is still set by S5's `STANDBY`, which runs beside the claim.

## Stored formats

A mirror of eb5758e0 held only the key's last vote and highest seal, and 25bae47e could not read it. It now becomes a copy of its log,
once, when the logs are opened. If the log is behind it, the copy is untrusted, as it was then, and its floors bar what the log lacks.
Trusting such a log on those floors would be safe for votes, but the old mirror does not say whether the log had been doubted.

The saved rounds grew to 95 MB in 11,200 blocks. It was no leak: they shared the chain's write buffer of 50 MB, and LevelDB keeps overwritten
records until about five have filled. 80,000 saves of 8 kB peaked at 311 MB with that buffer, and at 29 MB with one of 2 MB.

## A second reading of the restated scripts

A script that expects no seal can go on passing because S17 refuses, though it was written for a line of S4. So each of the 177 conditions that Ordo's rules of sealing, yielding and
coming back have both at 25bae47e and now was forced to a constant, and the old and the new scripts were run: `restarts`, `clocks`, `turns` and, for the new, `claims`.

| Caught by | Conditions |
|---|---|
| The new scripts | 134 |
| Neither the old nor the new | 33 |
| Only the old | 10 |

Three of the ten can still be seen, and have a script again: more than f backers are enough past `LEASE`, and while F itself is a change block; and a member of a later round is not level with a key (S4.1).
By reading, a stricter line now decides first for the other seven: S17 for five of S4's, and admission and `RENEW` for two of S7.1's. Those lines still bind a pair's key that has no claims (S18), which no script has.
One script of B7 had been moved by 1 ms, to before a heartbeat that `RENEW` now asks for. It has its old time again, and expects that heartbeat.

## Deleting the older rules

*2027-01-08*

With claims in place, the rules that guessed at a standby from silence went, one in each commit: the standby's wait and the fresh anchor, passing over and failback, listening again, and contested keys.
The rule for a seal is now `consensus/seals.ts`, and heartbeats are `consensus/beating.ts`.

The scripts that asserted a deleted wait went with it. The harm that each group guarded against is now shown with a second process's claim or heartbeat.

| Was | Harm | Now |
|---|---|---|
| A key that was passed over passes and yields | It signs beside its standby after a cut, a freeze or a suspension | The scripts on fences and on a suspended machine; a frozen and a suspended real node against a real standby |
| A pair's key is not steady after its signer was away | The same, for a pair | A real standby takes the key while the signer is away |
| A contested key signs nothing | Twins that start together both sign | `test/vectors/twins.ts` |

The new scripts on twins were written from the spec before they were run, and passed as written. Of the older ones about 60 differed. Each difference was traced to a changed rule, and the outcome was then restated, so those are less independent of Ordo than they were.
