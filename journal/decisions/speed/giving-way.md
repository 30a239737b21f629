# A laden author gives way

*2027-01-10*

**The problem.** [On 600 validators](../../runs/where-the-time-goes.md) at 4,000 payments a second, 11 slots of 70 were lost. A block's spreading, its import by the next author and that author's building come in series.
With an Ordo as the next author they took 130, 103 and 147 ms at the median, in a slot of 400. With a Kestrel the last two took 35 and 23. [Words](../finality/words.md) did not help: a node stepped aside only if imports took 160 ms and others had voted by then.

## The options

Only the last was built. The reasons against the others are argued, and not measured.

| Option | Verdict |
|---|---|
| A longer slot | Import and building grow with it, so only spreading gains. It adds to every calm wait |
| Slow authors make smaller blocks | The quick ones' blocks then grow, and slow voters import those late |
| A lower limit for "not able" | Where all six authors are slow none is able, so words would no longer pass over the dead and the very slow. And heavy blocks would give faulty authors every slot |
| A limit that adapts, so that half are able | All nodes see the same share, and would swing together |
| **A laden node waits for the others' words, and gives way only to one that is able. Nobody does in every fourth slot** | Chosen: [the policy](../../../spec/policy/behind.md#giving-way-b81). It needs no new message, and works beside nodes that ignore it |

## What it gains

**Simulated,** with the real engine and one run each. There are 48 validators, of which 65% import five times more slowly than the rest, and 15% of all are three times slower still.

| | Slots with a final block | Submit to finality: median; p99, ms |
|---|---|---|
| At 4,000 a second for 36 slots, without | 84% | 966; 1,704 |
| With | 87% | 847; 1,585 |
| At 1,000 a second with four times the cost for 100 slots, without | 89% | 809; 1,641 |
| With | 95% | 741; 1,401 |
| With, and others speak 400 ms ahead in place of 333 | 95% | 729; 1,403 |
| With, and the laden speak 215 ms ahead in place of 250 | 95% | 729; 1,401 |

The first pair is `bin/lab sim scale --preset fast --validators 48 --max-peers 12 --full-nodes 3 --via-full-nodes --rate 4000 --leaf-percent 65 --slow-percent 15 --execute-micros 14 --leaf-execute-micros 70 --warmup-slots 56 --idle-slots 42 --slots 36 --megabits 300`.
The shares of slots count what each node had finalized when the run ended, so the slowest nodes lower them. Simulated authors also build past their slot's end, which real ones do not.

We took the 400 ms, though it gained little here. Among 600 a word has more hops to make, and 83 ms is less than the longest link.

Two real Kestrels and two Ordos on five cores, at 2,200 a second, lost none of 187 slots. The Ordos' imports took about 50 ms, so they were seldom laden. That shows only that the two halves fit.

## What it costs

- **Slow nodes author less under load, and earn less.** By arithmetic, if 65% are laden they get about 22% of the slots.
- **If every honest node is laden,** a faulty third that always says "able" gets about 77% of the slots, for as long as blocks stay heavy. Empty slots end that at once, and every fourth slot is drawn as before. No test stages this.
- **A Kestrel that crashes 333 to 400 ms before its slot now costs that slot,** since it has spoken. P375 is that much weaker on short slots.
- **The p99 is still the slow authors',** since they keep the open slots. So this lifts the ceiling, and does not bring 4,000 a second within 1 s.
