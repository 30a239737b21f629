# Which clock to believe

*2027-01-05. It replaces the limit on seals in [freshness by challenge](freshness-by-challenge.md) and [wrong clocks](wrong-clocks.md).*

## The problem

A key whose log is lost must not seal a slot again, so it must never have sealed far ahead. The rule was "at most three slots past the head, plus the time since". A review broke it twice, and showed that a short glitch did lasting harm:

| Case | Why the rule failed | Found by the simulator, once it had the fault (seed 1) |
|---|---|---|
| A cut-off node's clock gains by small steps | Its own blocks were its head, so the limit moved with it | `drifting-clocks,partition,lost-logs`, run 567 |
| A led chain's majority restarts | Their chain clocks went back to F's slot, while two keys had gone on sealing | `wrong-clocks,crash-of-many,lost-logs`, run 3665 |
| All clocks jump an hour for a few slots | The quorum agreed, and the chain went into the future for 16 hours | 19 of 200 runs of `wrong-clocks`, and 96 of 200 of `drifting-clocks`, sealed far ahead |

## The choice

Three rules, each with one job.

1. **A key seals only near a time that a quorum has borne out** (B1.3), by finalizing or by heartbeats, counted on by the timer. This replaces the head, which one node can move alone. It is what keeps the promise.
2. **A lost log costs 32 slots of authoring,** not 3, and a led key that hears no quorum stops after 16. So a restart cannot take the time back past the margin.
3. **A running node sits out a change of its clock** (B1.1). This is not needed for safety. It keeps a glitch from becoming a wrong quorum.

We considered a margin of 1,024 slots, which would cover a clock that is an hour out. But a small network whose machines are all replaced within that time would have no author at all. That needs an escape, and the escape is a way to seal twice.

## When to stop sitting out

A node cannot tell a glitch from a correction. If six of ten keep the old time and four restart with the new one, nobody has a quorum, and finality must be back within ten slots of the clocks being right.

Our first rule gave up the old time whenever finality had stalled for five slots. It needed no evidence, and one line. But the simulator's check, written separately, demanded more: under that rule, a glitch during a partition still takes the chain into the future at the heal.
Now a stalled node goes forward only when some member's heartbeat or block shows the new time. It goes back at once, since that signs nothing ahead.

So a glitch on running nodes changes nothing, with or without a partition. A glitch, a stall and a node that restarted with the wrong time, all together, still lead the chain ahead. The check was narrowed to say just that, and a second check added that holds always: nothing is sealed far ahead unless a quorum's clocks have been wrong.

**A wrong guess.** That second check first said "fast" for "wrong", and failed in run 191. Two fast clocks of four had pulled a slow node, which was led, along with them, and its heartbeat made the quorum.

## What is left

If a quorum does seal far ahead and then comes back without finalizing there, a key that loses its log can seal one of those slots again. Closing that would need each far slot to be recorded by a quorum before it is sealed, which is a round of voting for each block.
