# `clock-glitch-frees-stake`: a jump in the slots, or a long stall, ended a lock

**Found by** the review that listed the bugs of `eb5758e0`, by reading.

**How it showed.** A member that had left could withdraw, and its offences were stale, as soon as one block had a slot past its lock. So it could after a stall as long as the lock, though its successor had never been finalized.

**Cause.** Locks ran by slots, which pass whether or not a report can be finalized.

**Fix.** In version 5 of the program they run by the slot less `Staking.Paused`. A block counts for at most 16 paces, and for nothing while the last roll call had no quorum. Answers name finalized blocks, so a stall shows within an epoch of blocks.

| Option | Why not |
|---|---|
| Count locks in blocks | Every stored `free_at` would change its meaning, and every lost slot would lengthen a lock |
| End a lock only at the second election after it | Every lock would be longer than its owner is told |
| Start running locks again after a stall | An hour's stall would cost every leaver up to four weeks |

**Cost.** A leaver waits as much longer as the chain has stood still. Over a third of the members can hold a leaver's stake by not answering, as they already could a seated one's.
Software that compares `free_at` with the slot calls a stake free too early by `Paused`, and its `unbond` fails as `Locked`. Checkpoints still expire by slots, which is now the safe side.

**Test.** `runtime/test/locks.test.ts`. The ledger model follows the rule through random stalls. It was not run on a real network.

## Keeping the released versions

Versions 1 to 4 keep their bytes, which `build.test.ts` holds them to. The new rules are behind `PROGRAM_VERSION`. Even a wrapper that compiles to nothing changed the order of inlining, and so two bytes, so `lockTime` and `closeEpochIfDue` choose by a constant condition in place.
