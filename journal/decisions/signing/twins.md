# Hearing a twin before signing

*2027-01-05. It replaces "Twins that hid each other" in [freshness by challenge](freshness-by-challenge.md).*

## The problem

Two processes with one key cast the same votes, with the same signatures, so they notice each other only by heartbeats, which carry a random challenge. Only members send those.
A review started a candidate's key twice on a calm network. Both copies became voting, were seated together, and were slashed. With twins that wait for a seat, the simulator found it in 14 of 200 runs.

The rule that did exist was switched off for the conformance target, so no vector or script could test it.

## Options

| | Verdict |
|---|---|
| Relay candidates' heartbeats | Nodes do not know who the candidates are, since consensus never reads the program's state. Anyone could flood them |
| Put the challenge in the presence report | One twin would survive, which is better. But it changes the program and both clients, and misses a twin started after the last report |
| Make a key silent when it is seated, as after a restart | It misses a round. If over a third of a set is new, finality stalls for three slots first |
| **Show, then listen** | Chosen. A member signs nothing until 2T after its first heartbeat that names a fresh head, and that starts again when it joins the set |

The chosen rule is the old one made general, and it has no switch. The old one held a key silent for a whole round if its heartbeat had just been spent; now that costs a third of a slot.
A new member waits T before its heartbeat, because peers that have not yet entered the set would drop it. A change block is final within half a slot, so the key normally loses no vote.

Both twins stop, since neither can know that the other will. The validator is then away until its operator restarts one, which costs no stake.

## What is left

Twins that cannot hear each other, or start at a launch, or seal during a stall, before any block is fresh. For the last, a key that has not listened now holds back while it holds a heartbeat of its own key that it did not sign, but twins that start together can still both seal first.
