# Voting as soon as a block is imported

Transactions wait for finality, and GRANDPA as Polkadot runs it finalizes some 15-30 s behind the
head (our estimate, from its timers and from public logs). Most of that is waiting by policy: rounds
run on timers, and votes stay a few blocks back.

## Options

- **Keep the timers.** Proven, but every block pays for the worst network delay.
- **Always vote at once.** Then nothing gives voters time to converge when they see different heads,
  and the argument for liveness is lost.
- **Vote at once while it is working.** Chosen. A round sleeps until there is a block to finalize. If
  finality has just advanced, a voter prevotes on import; otherwise it falls back to the timers.

GRANDPA's safety argument never mentions time, so moving the triggers leaves it whole. And a fast
round must be earned by recent finality, so a stall always returns to the timed protocol.

## Models

In 3,000 random runs of 4-9 voters, with equivocation, forks and arbitrary delay, none stalled or
finalized a conflict, and a block took 1.4 rounds. To see whether the model could fail, we broke it:

| Planted fault | Failing runs |
| --- | --- |
| Threshold one too low | 70 of 500 finalized a conflict |
| Only one vote kept from an equivocator | 68 of 500 stalled |
| Leaving a round without casting its votes | none: that rule rests on argument |

## What we got wrong

- **A split prevote cost two slow rounds**, which [backup authors](backup-authors.md) made likely:
  10.0 s at the 99th percentile in a model. Now a voter in a fast round precommits once the split is
  evident, and one round without progress no longer ends the fast path. That gave 4.5 s.
- **The rules did not determine the votes.** We fed the same events to two readings of the draft.
  Of 2,000 runs, they signed differently in 332 over whether rules run after each vote or each message,
  in 280 over when the head is capped at a set change, and in 101 over when "finality has advanced" is
  evaluated. All the readings are safe, but two clients could not be compared byte for byte. The spec
  fixes each of them, and the order in which rules fire.
- **We expected one definition of a supermajority.** At 600 voters the paper needs 400 and the Rust
  implementation 401; they coincide only when n = 3f + 1. We use 401 throughout, and test sizes 5, 6
  and 600, where a slip would show.

**Early experiment:** the JDK's Ed25519 took 0.67 ms for each signature, over half a second for one
round's two quorums. Fast rounds need a faster verifier; the best that we tried took 41 µs.
