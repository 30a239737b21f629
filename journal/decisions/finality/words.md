# Authors say whether they are able

**The problem.** On 600 real validators a tenth of the hosts were slow, and they held a tenth of the slots, so they set the p99 ([the run](../../../docs/results/scale.md)).
[Putting voters first](voters-first.md) skips only the dead, and only after a second or a whole slot of 6 s. A slow host still votes.
A model of 600 nodes at 4,000 payments a second gave a p99 of 1.46 s calm and 2.36 s around a crash of 30%, against 0.94 and 1.54 s if authors could step aside.

## The options

None but the chosen one was built. The reasons are argued, and not measured.

| Option | Verdict |
|---|---|
| Judge an author by how late its votes come | Needs no message. But a far host looks like a slow one, and each node would get another order |
| The parent's header lists who is able | All would agree. But each author would then pick its successor among six, and a faulty third could keep the chain for eleven slots on average |
| Say it in a heartbeat | Passes relays of 0.2.0. But a heartbeat's value is taken by commitments, its head by rolls, and it sets clocks, backs seals and shows twins. In a set of four, all would beat in every slot as if in a stall |
| Only say "not able" | No memory is needed. But a crash or a frozen host says nothing, and is found no sooner |
| Only say "able", and let silence mean no | A key of 0.2.0 would author at the slot's start beside an able one, in every slot that it has |
| **Say either. Silence means no only from a key that has spoken before** | Chosen |

We wanted the new rule to replace `heard`, and it cannot while some keys say nothing. `heard` is now what is presumed of those.

## Why a lost word costs little

[The roll](../../bugs/fixed/old-relays-pass-no-roll.md) halts a chain whose relays do not know it. Three things keep words from doing the like.

- A node that holds no other node's word for a slot orders it as before. So behind an old relay nothing changes.
- Words only ever open a window sooner. A block is never early that would not have been so without them.
- A key whose block comes without its word stops being a speaker. So one that goes back to 0.2.0 races its backup once.

We first meant a node's own "not able" to count even if it had heard nobody. Then nodes behind one old relay could all step aside for one another, and with no backup inside a slot nobody would author.

## Who is slow

The model's test was absolute: imports take over 40% of the time. Faulty authors could use that, by making blocks so heavy that every honest one steps aside.
So a block counts as slow only if more than f members had also voted for it first, which takes an honest one.

An author that says "able" and does nothing costs one width. It could do that before by voting and doing nothing, so there is no penalty, which nodes would only disagree about.

## What it gains alone

These are **simulated**, with the real engine: `bin/lab sim scale --preset fast`, with and without `--without WORDS`. Each figure is a p99 in ms, of one run.

| | Without words | With |
|---|---|---|
| 70 validators, of which 21 lose power in slot 42. Submit to finality, on seeds 1 to 3 | 1,332, 1,441, 1,706 | 1,017, 1,419, 978 |
| 60 validators at 4,000 a second, a fifth of them three times slower. Submit to a block | 1,354 | 651 |
| 200 at 2,000 a second, a tenth slower. Submit to finality | 1,076 | 1,095 |
| 200, of which 60 lose power in slot 9 | 1,360 | 1,359 |

- In the third row the slow nodes import in about 130 ms, which is under the limit of 160, so they stay able.
- The last row surprised us. **A key is a speaker only once it has been an author,** and after nine slots three quarters had not. With 600 keys, 95% are speakers after 300 slots: two minutes on the fast preset, and half an hour on the full one. A node that restarts learns them anew. A key that says "not able" counts at once.
- A crash within U/3 of a slot still costs that slot.

On 600 real validators, 180 were restarted under load. None of the recorded blocks of the next 24 s was theirs. We did not part that from the wait for admission.

Under load that is too lenient, so a node also [gives way to a quicker author](../speed/giving-way.md).

## Split prevotes

A split round waited a slot from waking, or 4T with slots of 6 s. The model had half a slot. But a quorum's prevotes take about that long to cross three regions, so it would mean precommitting the first ghost, and losing the newest block for want of a few milliseconds.
The wait now starts when the round first has a ghost, and lasts U/10. It adapts to the network, and applies to both presets. Timers are no part of the argument for safety.
It was not measured alone, but for [the late block](../../bugs/fixed/late-block-splits-prevotes.md), whose test now passes.
