# A node answers every wish

*2027-01-05*

This supersedes [the first design for pairs](pairs.md), and [its log](signing-in-any-order.md).

**The problem.** A review put 18 one-line bugs in Ordo, with every key in a pair. With a wrong author schedule, 3 runs of 10 finalized invalid blocks beside running Kestrels.
Five other bugs stopped the chain, three of them with no alarm. With 20 disputed transactions a slot, none of 1,329 payments was made.

The causes were few. A node said only yes, so one that disagreed looked like one that hung, and a timer decided. Both nodes drafted, so the emptier draft won.
And the prints that named a disputed transaction covered neither the trie nor `end`.

## When to stop waiting

A slow node must not set the pace, and a node that disagrees must never be passed over. So the signer has to tell them apart.

| Option | Why not |
|---|---|
| Count every wait as slowness | A node that has discarded a bad header waits for that block for ever, and is passed over. That was the bug |
| Count only a node's own work, and wait for all else | Safe. But a bug in one client's networking then stalls the chain, and a node that is cut off silences its pair |
| Make the two nodes peers | A bug that makes one disconnect the other takes the link away just when it is needed |
| **Count only its own work, and have the partner show it whatever else it lacks, through the signer** | Chosen. A deaf node still judges, and a node that has been shown everything and still waits really disagrees |

Lateness is one number: a credit of 3 s, spent while late and earned back at a third of the rate. It covers a hang, a leak, and a node that is slow by any amount.
In a dispute it is not spent on work at all, since with one bug the trouble is then known not to be slowness.

Three races were found on paper. Kestrel confirms a rejection by a slow second run, so it was slowest just when it was about to refuse: it now refuses on the first run.
"Absent until caught up" let the quicker node sign alone for a moment at every launch: a node is now absent only if it has left. And with skewed clocks an empty draft could be
consented to before the checker's own turn had opened: a short draft now waits T for that.

Consent also became exact. A node used to accept any precommit at or below its own ghost, which let a wrong ghost finalize nothing in silence. That is affordable only because
the two can now show each other their votes.

## Finding what is disputed

| Option | Numbers | Why not |
|---|---|---|
| A print for each transaction, taken while checking a draft | An early experiment paid 59% of payments under the attack | One wrong fee changes the prints after it, and no print covers the trie or `end` |
| Halve a refused draft, in unsealed blocks | It paid 95% | Finding 20 among 1,800 takes about 130 trials, one after another (model) |
| **Try the pool ahead of the draft: eight senders to an unsealed block, many blocks to a message, and compare state roots** | [The results](../../../docs/results/pairs.md) | Chosen. Two round trips find them all, and a root covers everything |

Prints are gone. Only Kestrel screens, and Ordo only answers: if Kestrel's execution is the one bug, its screening is sound.

**Wrong guess.** At first a pair drafted as soon as one trial had come back. In the simulator its first block of a dispute was then nearly empty, since most senders had shared a body with a disputed one.
Among hundreds of pairs every block is some pair's first, so the first draft now waits, up to 3T, until all that was pooled has been judged.

## What was given up

- **The signer's own log.** It signed in any order, so that a mad node's far round could not silence a key. Such a round now needs the partner's consent, or its absence, which is a second fault.
  So the signer uses the log, mirror and guard of a node, and about 500 lines went. The price: a node that raves while its partner is down can silence the key, as it could on its own.
- **Durable bans,** their confirmations, and the command that lifted them. A running node refuses again, so a ban need only outlast a crash, in the signer's memory. It is an answer to a wish, so there is nothing to flood.
- **Floors in `Rejoined`.** See below.

## A pair with nothing to sign

Twelve of 72,000 simulated runs failed. We had put most down to waits that add up when nodes hang one after another, and expected to need a shorter wait. That was the wrong guess.
In all five hangs that we read, **the last pair to wait was out of the set** when its node hung. It had no wishes, so nothing showed the hang until its votes were needed.
A deaf node in such a pair asked for nothing either, and was 17 blocks behind when its key was seated.

| Option | Why not |
|---|---|
| A node is late while its F is behind its partner's | A node that overstates its F could then sign alone |
| A node says in Progress that it is busy | Two nodes on one slow machine would both be late. And it does nothing for a deaf one |
| Out of the set, wish for a prevote with no keys | Written first, and dropped for the run below |
| **Wish for each new head, as a proposal with no keys** | Chosen. It needs no new message and no new kind of lateness, and costs one wish and its answers for each block |

The run that decided it (seed 24002, run 28285, at `eb5758e0`) had three rival change blocks. No vote names a block above one, so a deaf node never learnt which had been built on, and held its pair to another, round after round.

A hang can still cost two waits, of 3 s each. The author's signer waits on the draft, and no other node can hang on that block before it is sealed.

Three smaller faults were mended with it:

- **The wire's time counted as lateness.** A node was late from the moment that the signer passed on a block until its next Ask came, which is half of each round trip. It now has T/4, as for a wish.
- **Only the node closed a silent connection.** If just its own direction was dead, it went on hearing the signer, and never dialled again. Both ends now use the same limit.
- **A floor could rise past the saved rounds.** The signer took it from where the nodes stood, which might be rounds after their Rejoined. A power cut could then bar the key from a round that needed it. The floor now comes from the positions of the Rejoined themselves.
  We first asked for both at one position, and two nodes whose slots were out of phase never managed that.

The storm of requests was the simulator's. In 64 s of that run the nodes were sent 30,507 offers and made 26,908 requests, which its strangers echoed to all as 4 million.

## A pair hid its own twin

Once the simulator judged a pair's twin in every run, it showed both voting, although they could hear each other. A node held two heartbeats of a key for a slot, and a pair's two nodes took both places.

| Option | Why not |
|---|---|
| After a start, a pair listens a slot longer, since the twin answers again | Tried, at `4972b1c2`. In a stall both nodes beat in every slot, and hid that answer too (seed 240011, run 884, at `74bcab59`). It also cost a block after a start |
| The signer signs one heartbeat for a key and slot | Each node needs its own challenge echoed, and the slower would starve |
| **Hold three** | Chosen. A faulty member can cause half as many heartbeats again, and an echo needs a bound, since 1,000 members could now overfill it |

## Three simulated runs that had been left open

None fails at `c016f4d`, where the dice fall differently. The last two were replayed at `28823b5`. We found no commit at which the first fails, so its cause is from the code and the earlier note.

| Seed, run | Cause | Now |
|---|---|---|
| 9551, 1727 | The signer kept a node's last word on the floors, which was a lie, and nothing replaced it | A node says only that it has rejoined. The floors come from where both nodes stand at that moment, once they agree |
| 9541, 4562 | A liar set a far floor while its partner was restarting. The log took it, the mirror's write failed, and the signer died, so the watcher never saw that step, and did not know that two faults had met | The watcher looks at failed steps too. The key is still locked by those two faults |
| 2, 4071 | A node's clock was most of a slot slow, so only a slow author echoed its heartbeats, and that author's blocks always lost | The run passes with the change of `eb9824c`, which asks peers for an echo |

## Twins, floods and late alarms

The guide had been weakened to fit the signer. We mended the signer instead, and [measured it](../../../docs/results/pairs.md#floods-false-refusals-and-the-alarm).

**Twins.** A node of a pair ignored every heartbeat of its keys, since most are its partner's. With twins as the only fault, both sealed a slot in 1 of 1,000 simulated runs, and afterwards in none of 1,600. That is too rare to prove much, so `TwinsTest` checks the answer itself.

| How to tell a twin from the partner | Verdict |
|---|---|
| Mark the pair's challenges with the signer's run | A fold cannot carry the mark |
| Have the signer tell each node what it signs for the other | Gossip can outrun that, and a node would give its key up to its own partner |
| **Have the node ask the signer about each heartbeat** | Chosen. The signer knows of a heartbeat before anyone else can, so there is no race |

Those runs also found a fault that has nothing to do with twins. Folds come a slot apart, so once they fell in a slot's last moments they always did, and no block echoed one. Such a fold now waits for the next slot.

**Floods.** Our first flood, of Progress, changed nothing, because that costs the signer nothing. A flood of requests for signatures did: the flooder's own answers waited behind it.
Reading it more slowly would only have made those later. So a node that is over its share is absent at once, and then read slowly.
Bytes do not count, because a node could put its partner over such a share by asking for large blocks.

**Bans.** Letting old bans expire by finality would trust the wisher's word for a block's number. So none gives way, and a node that fills the table is no longer signed for alone.

**Work.** Charging a wisher for its partner's time would also punish a sound node with a slow partner. One draft at a time is enough: each that is executed ends in a seal, or in a dispute, where work is not lateness.

**The alarm.** Where others finalize, a draft is gone within a third of a slot, so no timer of a slot and a quarter could see it. The lost slot is itself the sign, since a wisher concedes a draft that has lost fairly.

**What a second reader broke.** The signer remembered each node's last 256 statements of any kind. A Kestrel that asked for 300 secrets after each heartbeat so made its own heartbeats a stranger's. After the signer's restart its Ordo gave the key up,
and when the Kestrels exited the chain stood for 29 and 33 s, until they were back. Remembering only heartbeats would not do, since a flood of those did the same. So the signer signs no more of them than it can remember.
And with a full table of bans, the alarm ended 16 slots after the refusing node had gone, while the key stayed silent. So it did when a node refused a precommit and then crashed. It now lasts as long as the silence.
Both stalls remain, because the signer cannot tell those refusals from true ones.

All this made the signer's rules about 100 lines longer, where we had hoped to shorten them.
